# What limits a view's ingestion

## Problem

Every view pays for every commit. The targets are 110 µs per commit without reads, and 80,000 commits/s in one view. **Both are still missed.**

All figures are from a 32-processor Xeon VM at 2.1 GHz, on reserved processors. Other work kept its load average between 100 and 500, and shared its disk and its physical cores.
So old and new ran at the same time or alternately. The old version is c3272c20. The new one also has the other work of the same days. Of that, only the conversion of operations in the verifier concerns small commits on loopback.

| Run | Content |
|---|---|
| Steady | 8,150 commits/s of 2.5 KB in 20,000 accounts, from 2 relays. Each view has 4 processors and 4 GiB of cache, and answers only the freshness probes. |
| Catch-up | A view restarts with 527,771 commits of 50,000 accounts waiting in one relay. The rate excludes the start. |
| Load | `mumble bench synthetic` with 200,000 accounts and 12.7 million records. One indexer with 2 GiB of cache shares 8 processors with the generator. |

## Where the time goes

From `perf record` over 8 s. The floors are estimates: the cost in a catch-up with full batches, or the unit costs of the operations.

| µs per commit | Old, steady | New, at the same time | Old, in `active-readers.yaml` | Floor |
|---|---|---|---|---|
| Socket, engine and audit | 22 | 23 | 23 | 8 |
| Identity barrier | 2 | 3 | 2 | 1 |
| Hashes and proof | 20 | 21 | 27 | 10 |
| Signature | 17 | 17 | 17 | 8 |
| Packing and extracting entries | 9 | 9 | 9 | 4 |
| Raft log and fsync | 6 | 6 | 5 | 2 |
| Applying, with the feed's events | 22 | 15 | 21 | 6 |
| Inserting rows | 17 | 7 | 18 | 3 |
| Query node: decoding, cache, preloads | 27 | 23 | 36 | 8 |
| Wake-ups, garbage collection, other | 12 | 12 | 29 | 3 |
| **Without background work and reads** | **154** | **136** | **187** | **53** |
| Flushes, compactions and search segments | 22 | 28 | 78 | 15 |

The last row depends on whether a compaction falls into the 8 s: it was 5 in another run of the old version. On a quieter machine barriers come sooner, and batches have 25 commits instead of 30.
The old version then took 188 µs without that row. A commit allocates 16 KB in about 70 objects.

Over the 10 s before that profile, the whole process took 181 µs per commit in the old version and 150 in the new. Two more such pairs gave
179 and 151 µs, and 171 and 150 in a run whose hosts stalled on the disk.

## Changes

| Change | Its own gain |
|---|---|
| [Tables above Pebble](../decisions/write-back-tables.md) | Inserting 16.0 to 6.2 µs, with 2.3 more for the drain. Preloads 8.8 to 6.9. A catch-up's CPU time 128 to 113 µs, and its applier's elapsed time 21 to 16 µs, at the same 42,000 commits/s. |
| The feed reuses the packed record; writers reuse an account's buffers | Applying 21.8 to 15.3 µs in the profile above. They were not timed apart. |
| The metadata row is read once per drain | 1.6 µs of the query node's row, in the earlier profile |
| Loading the buckets of 32 insertions together | None was visible in the steady run |
| A barrier does not decode the entry that each page repeats | It was 1.7 µs in the run with more barriers. None was visible in the profile above. |
| Batches of up to 128 commits with 16 processors, one acquisition of the mutex fewer for each, and rarer audits of a large page | Catch-up on 12 processors, with the second row: 41,400 to 48,700 commits/s |
| No flow for each account in the backlog of a view without readers | 48,700 to 57,500 commits/s, in one pair |

| Catch-up on 16 processors, alternately, before the last change | Old | New |
|---|---|---|
| Commits/s | 45,000, 42,000, 47,300 | 50,200, 50,000, 50,400 |
| µs per commit | 129, 130, 130 | 109, 113, 114 |

## What failed

- **Combining the critical sections.** In a trace, the engine's goroutines waited 25 s for its mutex in 2 s, and I blamed the idle time of each handoff. With one waiter running the
  sections of all ("Combine the critical sections of the engine's waiters"), the rate was 46,600 and 42,500 against 47,900. The mutex is held for 14.8 µs of CPU time per commit. Reverted.
- **The applier was not the limit of the catch-up,** although it was busy for 90% of it. With that at 65%, the rate did not move.
- **Another shape of the LSM tree.** Pebble ran at a 64th of the size, with random keys. These are the bytes compacted per byte flushed, and the sorted runs that a read searches:

| Flush; flushes per compaction; base level; multiplier | Store of 0.7 GB | 1.4 GB | 5.8 GB |
|---|---|---|---|
| 18 MB; 3; 128 MB; 10 (about the old settings) | 5.4; 3.0 | 6.8; 3.3 | 8.9; 4.0 |
| 36 MB; 3; 128 MB; 10 | 3.6; 3.1 | 5.9; 3.2 | 7.4; 4.7 |
| 72 MB; 3; 256 MB; 10 | 2.5; 2.8 | 3.9; 3.4 | 5.1; 4.7 |
| 18 MB; 3; 128 MB; 5 | 5.4; 3.1 | 5.3; 4.1 | 7.4; 5.0 |
| 18 MB; 6; 128 MB; 5 | 3.9; 4.6 | 4.1; 5.3 | 6.1; 6.2 |

  Only larger flushes gain without costing reads. A flush follows 2 s of applying, which bounds a restart, so the faster applier has already made them 1.7 times as large. No setting was changed.

## The view's part of the slowest commits

From the histograms of the steady run above, whose limits are powers of two. Its hosts were short of processors.

| ms: mean; p99 at most | Old | New |
|---|---|---|
| From the revision to the view's engine, its barrier included | 24; 128 | 23; 128 |
| Of which the barrier's read | 1.0; 8 | 0.8; 8 |
| From there until the batch is applied | 5.1; 26 | 3.7; 13 |
| Of which the fsync | 2.0; 8 | 1.9; 8 |
| A preload, for which the feed waits | 0.4; 4 | 0.3; 4 |

So most of that tail arose before the view's store. The slowest batch took under 52 ms, and the slowest fsync over 32, so the store's own worst case is the shared disk.
In the run with a stalled disk, the view's fsync took up to 128 ms at p99 and a batch up to 410, in both versions.

With every node new and its data on tmpfs, one view had a freshness of 11.8 ms at the median and 35 ms at p99, and the write took 1.9 and 13 ms. A batch then took 1.1 ms on average,
at most 6.4 at p99, and under 26 in the worst case. On the shared disk, with two views, the median was 29 to 32 ms.

Each 10 s had one or two garbage collections. Their part, and that of a flush, was not separated.

## Loading 30 million accounts

| Load, one run each | Old | New, two runs |
|---|---|---|
| Time; CPU per record | 58 s; 19.6 µs | 56 and 66 s; 19.4 and 19.5 µs |
| Largest disk, per account | 13.7 KB | 13.2 and 14.8 KB |
| Largest resident size | 2.7 GB | 3.2 and 3.9 GB, with tables of 192 MiB |

25 s after the load, the store had 5.9 KB per account, or 93 bytes per record, and the identities 0.5 KB per account. The resident size follows `--cache-bytes`, not the data.
Because of its increase, tables now have at most 128 MiB, and Pebble's cache gives up twice that. That was not measured again.

**Extrapolated** to 30 million accounts of 64 records: 190 GB, 430 GB during the load, and 10.4 hours of CPU time. The filter of duplicates needs 75 bytes of memory per account,
and an active account 512 more for its row.

## What stands in the way

- **CPU.** No item is above a sixth. Verification is 38 µs and the query node 23. The same code is about a third cheaper in full batches, which cost freshness.
  Compaction grows with the store, because all four tables of a commit have random keys. Keys that start with a period of time would end that, with a new format and a seek per period in each read.
- **Throughput.** A late commit passes the engine's mutex six times: admission, barrier, request, response, verification and delivery. That was 14.8 µs before the last change, a limit of 68,000 commits/s
  even without a gap, and it is nearly all cache misses in the tables of repositories. The applier's 13 µs of elapsed time are next. Neither is divided by slot range: the audit,
  readiness, quotas and cursors are per host or relay, so each part would repeat them, as a partition does. A view that needs more has several partitions.
