# Compaction, purges and restarts of a view

## Problem

Compaction was a quarter of a view at peak, and took 3 cores during a purge, which raised the read p99 from 11 to 48 ms. A view applied only
20,000 random deletes/s, and a killed one needed up to 21 s to be ready. The machine was shared, and each figure is one run unless several are listed.

## Compression

`BenchmarkBackfill`, 1 million likes, bytes per like after a full compaction:

| Last level | Bytes |
|---|---|
| Zstandard 3 (before) | 127.8 |
| Zstandard 1 | 127.1 |
| None | 149.5 |
| Snappy, kept if it saves 3% | 133.6 |
| MinLZ, kept if it saves 3% | 130.5 |
| The same with blocks of 16 KiB | 127.8 |

`view-storage-layout.md` credited Zstandard with 10 bytes over Snappy. About half of that was Pebble's rule to store a block uncompressed unless it shrinks by 12%.
Zstandard was 37% of the compaction time of a purge. All levels now use MinLZ with blocks of 8 KiB (b403f18): 129 bytes per like and 81 per follow at 4 million records.

## Purges

`BenchmarkPurge`: 1.2 million scattered posts of 20 accounts are deleted beside likes, in a store of 2.4 million likes, on 2 cores.

| Options | CPU per delete, µs | Compacted bytes per delete |
|---|---|---|
| Before | 116 | 1,884 |
| MinLZ, blocks of 8 KiB | 82 | 1,812 |
| The same without compactions for tombstone density, and four flushes per compaction of level 0 | 48 | 317 |

Pebble pushes a table through the levels as soon as a tenth of its blocks are mostly tombstones, which is true of every flush of a purge. That is now off, as is
its extra concurrency for a store with much garbage. Reads that step over many tombstones still have their range compacted. The price is disk space: the store
ended at 405 MiB instead of 324, until ordinary compactions reach the tombstones.

We also tried two, four and six flushes per compaction of level 0 under likes alone (`BenchmarkLive`). The result depended more on whether a run happened to include a
compaction into the last level: one setting gave 250 to 1,515 compacted bytes per commit. Cold fills were up to 75% more expensive with four. By calculation, going from
two to four saves only a sixth of the write amplification of a 1 GB store, so we took three.

`workloads/purge-random.yaml`, reduced to fit beside other work (5 hosts, one view, 10,000 reads/s, 30 s of 50,000 deletes/s beside 8,000 commits/s), with raised scheduling priority:

| Version | Deletes p50 / p99, ms | Drain | Read p99 before / during, ms | View, cores before / during | Ready after a kill |
|---|---|---|---|---|---|
| db42ea5 | 6,431 / 38,666 | 21.8 s | 7.8 / 44.5 | 4.3 / 6.0 | 8.5 s |
| 187f5ad, which reads replaced records concurrently and opens the store without waiting | 125 / 1,669 | 0.16 s | 9.6 / 37.8 | 4.2 / 6.8 | 4.4 s |

The view now keeps up, and compaction took 0.75 cores in the first of these runs. **The read p99 still missed its target.** By intervals of 10 s it was 92, 27, 13 and
11 ms, so the miss comes from the start of the purge, when the hosts' write p99 also rose from 6 to 104 ms and the whole machine was 94% busy. We did not separate the view's share of that.

The full workload (two views, 20,000 reads/s, 60 s), with its data in memory:

| Version | Other work on the machine | Deletes p50 / p99, ms | Drain | Read p99 before / during | Write p99 before / during |
|---|---|---|---|---|---|
| 900ba06 | About 10 cores | 18,350 / 53,412 | 17.1 s | 10.8 / 303 | 6.9 / 204 |
| 2ec83f5, which commits the changes of long lists on several goroutines; a purge of 40 s | Unknown; the machine was 92% busy | 195 / 3,236 | 0.03 s | 7.9 / 102 | not recorded |
| 2ec83f5 | About 4 cores at the start | 101 / 261 | 0.08 s | 4.7 / 23.4 | 2.6 / 17.9 |

The other work differed, so these do not isolate that change. In the last run the deletes meet their goal of 500 ms, and the read p99 misses its limit of 20 ms by 3.4.
The purge adds 2.8 cores to each view, or 55 µs per delete. By a profile of the second run, a delete costs 21 µs to read and decode its record, and at most 15 to verify, 15 in compactions and 10 in
the memtable; those three include the likes beside it. The hosts' write p99 rises with the views' read p99, which suggests that threads wait for the shared machine. Fewer workers for the reads were not tried.

## Restarts

We had blamed log replay. Replay took about 2 s, as it is meant to. The rest had two other causes:

- `pebble.Open` starts a compaction if the store is behind, and then waits for it before it looks for obsolete files: 2.7 s on a quiet machine, and 15 s under `strace` on a busy one.
  The store's file system now cancels compactions until `Open` has returned (a17cea7).
- A view is not ready until it has caught up, because its disk might be old. One that was killed with a backlog of deletes has to apply them first.

In the second run above, the 4.4 s were about 0.5 s to open, 1.7 s of replay and 2.2 s to catch up and audit the hosts.
