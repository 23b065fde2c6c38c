# A view's recent writes are not in Pebble's memtable

## Problem

At 8,000 commits/s, inserting a commit's six rows into Pebble's memtable was 22 of a view's 196 µs, the largest single item, and half of the time of its one applier.
Each insertion searches one skip list of about 350,000 nodes with some 30 comparisons, most of which miss the cache. Every read searches it too.
Concurrent insertion needed redo records and a shared snapshot ([parallel-commit.md](parallel-commit.md)).

## Options

| Option | Verdict |
|---|---|
| Heads and counters in memory | Reasoned only. It saves one search of five, and needs the same versioned layer above Pebble as the chosen design. |
| Larger sorted batches, from a store that lags by 100 ms | Reasoned only. 5,000 keys among 350,000 still differ in the lower levels, which are the ones that miss. |
| A table of entry points in Pebble's skip list | It needs a fork of Pebble. |
| Hash tables, sorted at the flush | Reasoned only. Scans of a repository, a list or a whole table need the order. |
| Ordered buckets above Pebble | Chosen |

The keys that every commit writes start with a hash or a `did:plc`, so their first 15 or 16 bits select a bucket directly, and the buckets are in key order. Each is a skip list of a few nodes.
Other keys, and any that an attacker makes collide, fall into longer lists and cost what they did. The stored format does not change.

- **Counters** are summed at insertion, so a read takes one node of a table, and a viral post's count is one operand per flush.
- **Branches** are inserted concurrently and published by one number, so the redo records are gone. Those of 68e91c97 are still completed at a start.
- **A drain** writes a table as one batch, which Pebble flushes without a memtable. The position in the Raft log is in that batch, so a crash leaves the state after some command, as before.
- **A snapshot** is a reference count, and takes none of Pebble's locks.

Writing table files directly would save the copy into the batch, about 1 µs per commit. It would also add a second way for a flush to fail, so it was not built.

## Result

At 8,000 commits/s, with both versions at the same time, insertion fell from 16.0 to 6.2 µs per commit, and the drain added 2.3. I had expected 3.5 for the insertion. A search still takes 0.6 µs,
probably because busy accounts and lists make long buckets. [The other figures](../measurements/view-ingestion-limits.md) include a larger resident size in a backfill: the tables are in the Go heap, and a drain copies one.
