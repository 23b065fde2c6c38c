# What a delete costs a view

## Problem

A random delete cost a view about 30 µs in a small store and 50 to 60 in a large one, all later work included. Views of 8 processors showed a purge of 50,000 deletes/s after
16 to 27 s. The targets were a quarter less, and 22 µs in a large store. [The measurements](../measurements/where-a-view-spends-a-delete.md) have the totals: about a quarter less, so **the 22 µs are missed.**

## Changes

Gains are per delete in the large store, from `perf` with both versions on the same processors at the same time. Where a row has two changes, only the benchmark separates them.

| Change | Gain |
|---|---|
| The scheduler charges a delete 10 µs for its later work, not 25 | No CPU time. A congested view of 8 processors is guaranteed about 30,000 deletes/s instead of 17,000 (calculated for a turn of 20 and 28 µs). |
| The index `posts` has no rows | One of a delete's four tombstones, and one row of each post. `BenchmarkPurge` compacts 350 bytes per delete instead of 530. With the rarer flushes of a faster applier, compaction and flushes fell from 17 to 10 µs in one pair of runs, and from 15 to 13 in another. |
| 64 searches of a write-back table advance together | 1,550 to 770 ns per row in `BenchmarkScatteredDeletes`. With the missing row, insertion fell from 5.9 to 3.2 µs, and the reads by 0.5. |
| Replaced records are read in groups into reused memory and hashed together; a cache of list hashes; a cheaper `Value.Get`; one pass over a post's fields | Parsing fell from 6.1 to 3.7 µs. They were not timed apart. |
| Indexes in which the account has no entry are not extracted | About 0.5 µs |
| An MST node whose only change is a child's CID is copied, not encoded | 8% in `BenchmarkCheck200ScatteredDeletes`, about 0.3 µs in a view. Hosts and relays use the same code. |
| Removals read a segment with iterators that keep their positions | 0.1 to 0.6 µs |

### An index without rows

Only each account's count of posts is read, and that is in the account's row. A new fingerprint would have rebuilt the index, and made profiles unavailable to query nodes of 2ed7ce04 during an upgrade.
So the fingerprint stays, and the catalog records whether the store has ever had the rows. **A store that an earlier release has written keeps writing that tombstone**, since any of its posts may have a row.
An earlier member that receives a snapshot drops the unknown field before it writes a row, so the record is also right after a snapshot has gone both ways.

### The scheduler's charge

I first took the lag in the large store for CPU time. The view used 1.5 of its 4 processors, and all of its bulk workers waited for credit: input was late and the shared machine had no idle time, so it counted as congested.
The charge was then over half of what a delete used of that credit. Later work is 7 to 16 µs here, and about twice that on slow machines, where a purge therefore takes somewhat more than its share.
On 33 machines, read p99 rose from 44 to 58 ms during the purge.

## What failed

| Attempt | Result |
|---|---|
| Reading in key order with one iterator, which a study had proposed | It was already so. The cost is inside Pebble: about 25 dependent cache misses in its block cache, filters and block. |
| Interleaved searches that only load the nodes for a second, ordinary one | 3.1 µs of insertions, of which 1.2 in the second search. Replaced. |
| Searching the upper levels in sequence, from the previous key (fd86d90c) | I expected those nodes to be cached. Between two commits of an account they are not, and they took 1.4 of 3.2 µs. The simpler search is as fast. |
| Huge pages for Pebble's memory (`GLIBC_TUNABLES`) | No change of the reads, relative to the proofs of the same run |
| Row blocks; one index level; no compression above the last level | 26.1 against 28.7 µs in one run of `BenchmarkPurge`, and 29.1 against 28.8 in the next; 28.6; 29.8 |
| Blocks of 4 KiB | 26.1 µs in that benchmark, but in a whole view reads took 7.5 µs instead of 6.1 |

## Estimated, and not built

| Design | Gain | Why not |
|---|---|---|
| Flushing after 4 s of applying instead of 2 | About 3 µs, and a third of the bytes written | It doubles the documented replay after a crash. |
| A scan of the purging repository into memory | Up to 6 µs | 170 bytes per record, and a second cache to keep valid |
| No check of key heights where `prevData` is a verified root | 1 µs | It removes a check. |
