# What a write costs a view

## Problem

The targets are 35 µs per random delete, 110 µs per commit, and 80,000 commits/s in one partition. [Segments](search-segments.md) removed the cost of
search. This entry is about the rest. **The first two targets are missed.**

All figures are from `perf` on a shared Xeon VM with 8 processors for all nodes. It is slower than the machine of the targets: 68e91c97 takes 81 µs
per delete here, and took 69 there. The purge has 21 accounts of 30,000 posts and 40,000 deletes/s. The commits are 8,000/s in 5,000 accounts.

## Result

| Alternating runs | 68e91c97 | Now |
|---|---|---|
| Random delete, µs | 81, 82, 82, and 120 later for search | 54, 54, 55 with all later work |
| Deletes p99, ms | 65, 69, 73 | 41, 115, 68 |
| Commit, µs | 171, 163 | 172, 169 |

A commit is no cheaper than in that release. Notifications, stored signatures and the query node's feed index had raised it to 208 µs in one run before
segments, and its batches are now half as large, for freshness.

| Part, µs | Delete | Commit | Floor of a delete, estimated |
|---|---|---|---|
| Receiving and verifying | 15 | 62 | 6, if a purge sent operations without proofs |
| Reading the replaced record, and checking for duplicates | 8 | 4 | 1, from a scan |
| Extracting entries, writers, the feed | 9 | 23 | 4 |
| Memtable | 9 | 19 | 2, in key order |
| Flushes and compactions | 2 to 5 | 14 | 2 |
| Segments | 2 | 2 | 1 |
| Query node in the same process | 3 | 20 | |
| Wake-ups, log, network, other | 5 | 26 | 2 |

No part dominates. An insertion into the memtable takes 2 to 3.5 µs, nearly all of it cache misses in the skip list, and a like or a delete has four or five.

## Tried

| Change | Result |
|---|---|
| ASCII tokenizer, patterns only on fields with `#`, `@` or `:`, a one-pass CID decoder, one validation of the path | Kept. Terms per commit 2.2 to 1.0 µs, packing 3.9 to 2.6, a delete's extraction 5.7 to 4.4. They were not timed apart. |
| No filters of the last level for replaced records | Kept. Filters 1.2 to 0.7 µs per delete. |
| Huge pages for memtables, by wrapping `calloc` in the linker | 8.6 to 7.6 µs per delete, in a run where everything else fell by 3% too. I had blamed the TLB. Dropped. |
| Huge pages for all of Pebble's memory (`GLIBC_TUNABLES`) | `BenchmarkPurge` 43 and 46 to 40 and 41 µs. It needs an environment variable. Dropped. |
| Memtables of 16 MiB | 15% more deletes applied per second, but 52 µs instead of 43 to 46, with seven times the compacted bytes. Dropped. |
| Row blocks instead of columnar ones | 41 µs per delete and 48 per commit, against 43 to 46 and 45 to 47. Within the noise. Dropped. |

## Estimated, and not built

| Design | Gain | Why not |
|---|---|---|
| Heads and counters in memory, written at each flush | About 4 µs per commit | A counter's row is beside its entry, so its insertion is almost free. Only the head's is saved, and every snapshot would need a versioned overlay. |
| List changes in a log and a hash table, written later in key order | 5 to 6 µs of each | The same overlay, in every read of a list |
| Scanning a purging repository into memory | 7 µs per delete | 600 MB for the 3 million posts of `purge-random.yaml`, where the machine has 512 MB for all its caches |
| No rows for the index `posts`, whose count alone is read | 3 µs per delete | Query nodes of 68e91c97 read that list. It is simple once they cannot be in a cluster. |
| Applying during the fsync | 0.5 to 1 ms of freshness | Not tried. A batch of four commits takes 0.55 ms with its fsync (`BenchmarkSmallBatches`). |

## Throughput

`BenchmarkSaturated` gives the sink batches of 1,024 likes. It applied 84,000 and 86,000 commits/s on 8 processors, and 53,000 to 63,000 on 4.
**A whole view does not reach that.** On 8 processors that also ran its hosts and relay, a restarted view caught up with about 440,000 commits in 13.5 s, and in
10.2 s in another run, restart included. It used 4.5 processors. Its batches had 230 to 280 commits, and the applier took 24 to 34 µs of elapsed time for each commit,
against 12 in the benchmark. I suspected the wait for scheduler turns, but in a trace of 2 s the applier waited 18 ms for those and 250 ms for its workers.
A batch of that size is too short for its three parallel phases, and concurrent branches wait for each other in Pebble's ordered publication.
The next step is to commit one command while the next is applied, or an applier per slot range. Neither was built, and 16 processors were not measured.
