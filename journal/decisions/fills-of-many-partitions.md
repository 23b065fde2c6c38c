# Fills of many partitions

## Problem

In `synthetic/target.yaml` (30 million accounts, 20 partitions, 8 query nodes; see [where the time goes](../measurements/where-the-time-goes.md)), a query node refused two thirds
of its reads for too many fills while it and the indexers were mostly idle. Its counters, profiles and goroutines show three causes.

1. **The feed index was incomplete for about the first 160 s of the reads.** The last partition finished its backfill late, and its heads take over a minute to load.
   Readiness waited a fixed minute. An incomplete index serves no head at all, so each timeline loaded the list of every followed account: 25,000 cells/s, and 27% of the
   processor time. The profile's samples are on the branch of an incomplete snapshot. The index's size grew by 2.4 MB/s before the reads, and by 0.6 MB/s beside them. After it had
   stopped growing, the branch was gone from the profile, but the peak had begun with a cold cache. My first guess was the node's 7 resets; those were all at its start.
2. **Concurrency was fixed, and latency was not.** A batch takes as long as its slowest call, and the mean call took 15 to 60 ms. With 512 turns, reads of four rounds of 100 ms
   are limited to about 1,100 a second, whatever the processors could do. A miss also waited for one of 8 workers.
3. **A new reader was admitted twice:** for its token's key, and again for its response. Under overload the second admission wasted the first fill.

## Changes

`TestColdReadsOfManyPartitionsDoNotQueue` has 20 fake partitions, of which one takes 300 ms and the others 20 ms, and 2,000 cold reads/s of two rounds, in virtual time. The minimum is 600 ms.

| Change | The last read ends after |
|---|---|
| None | Reads are refused |
| Only workers: up to 8 times as many, by the partition count and one multiple per 256 MiB of cache | Reads are refused |
| Only turns: one per 2 MiB of cache, up to 4,096 small and 1,024 large | 752 ms |
| Both | 609 ms |

The pacer is unchanged, so batches that are not full cost the indexers no more calls than it allowed before, and the batches in flight follow the latency up to the new bound.
With the default cache of 256 MiB, or the 64 MiB of `cold-cache.yaml`, every limit is what it was.

- A read keeps the turn that loaded its key. Without that, the read of `TestReadIsNotRefusedAfterLoadingItsKey` gets 503.
- Readiness waits for the feed index until a minute after its last chunk.
- Every 10 ms, a batch publishes the cells whose only partition has answered. Beside a partition that takes 2 s, a record of another took 2 s, and now takes at most 40 ms
  (`TestSlowPartitionDoesNotDelayTheCellsOfOthers`). The worker stays busy until the last call returns.

Real processes without a network delay do not reproduce the collapse, so they show only the cost. With 20 partitions, one query node with 4 GiB of cache, 100,000 accounts, 1,000 new readers/s and
4,050 reads/s on 12 reserved processors, two alternating runs each had no failed read or wrong answer:

| | Read p50, ms | Read p99, ms | Query node, µs per read | Indexers, µs per read |
|---|---|---|---|---|
| Before | 6.8, 7.0 | 21.3, 20.9 | 357, 356 | 395, 403 |
| All changes | 7.0, 7.2 | 22.6, 23.0 | 366, 345 | 401, 394 |

One earlier run of each had no reserved processors, and a p99 of 51 ms before and 891 ms after; the second ran beside the package's tests and the simulation.

## Not built, and what stands in the way

- **Using the heads of the loaded partitions while others load.** It would cut the lists of such a period to the missing partitions' share, also after one feed's reset, which still discards
  the whole index. The index is keyed by account number, and has no map from that to a partition.
- **A limit of turns that adapts to latency.** Turns that are bounded by memory are simpler, but when the indexers are the bottleneck, 4,096 reads wait longer than 512 did.
- **Every post needs its counts from every partition,** so the slowest one still sets the latency of a cold page.

None of this has been measured at full size. The kernel of the test machine has no `netem`. [Queues for each partition](fill-queues.md) have since replaced the batches that waited for all calls.
