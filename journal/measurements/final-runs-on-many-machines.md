# The runs on many machines after the spreading of leaders

[The earlier runs](where-the-time-goes.md) give the method, and left questions that one machine cannot answer, because it has neither distance nor machines that differ.

1. With the leaders spread over the machines, do the hosts accept 50,000 single deletes a second? Which thresholds of `overload.yaml` still fail, and were the
   41 probes that failed in the directory's outage late in a view, or in the probe's own paging? 33 machines.
2. When no fill waits for the slowest partition, does one view of 30 million accounts answer 250,000 reads a second? `synthetic/target.yaml`, on about 47 machines.
3. Do the views of the whole network now stay on their mirrors, and does its purge pass? `network.yaml`, on 113 machines, only if the purges of the first question pass.

Every figure is from one run.

## `overload.yaml`

33 machines with 193 cores, seed 41, with the outages as pauses. **It met 12 of 19 thresholds**; one miss is a generator that was 13 ms late. No read failed, no answer was wrong, and `mumble check`
found no violation in 323 repositories. The machines lost more time than in the earlier runs: 61% at one indexer and one query node while no fault was active.

| Phase in the healthy window, ms | Typical (p50) | Its limit | Slowest 1% (p99) | Its limit |
|---|---|---|---|---|
| The host has answered | 80 | | 196 | |
| The first view shows it | 210 | | 321 | |
| Two of the three views | 270 | | 364 | |
| **The last view: freshness** | **338** | **254** | **614** | **302** |

The last view at p99 was the one on those two machines. The two others had 356 and 369 ms.

| Machines, in the single purge | Count | Computing, % | Kernel | Network | Disk | Stolen (most) | Idle |
|---|---|---|---|---|---|---|---|
| The largest host | 3 | 23 | 11 | 9 | 1 | 22 (32) | 35 |
| Other hosts | 9 | 21 | 15 | 12 | 2 | 17 (54) | 33 |
| Relays | 3 | 23 | 12 | 8 | 1 | 20 (33) | 37 |
| Indexers of `view-0` | 2 | 33 | 9 | 5 | 1 | 30 (46) | 23 |
| Views of one process | 2 | 52 | 11 | 9 | 0 | 12 (19) | 15 |

| Window | Freshness p50, p99, ms | Miss, and its cause |
|---|---|---|
| Burst of 24,000 commits/s; after it | 737, 2,294; 351, 540 | |
| Batched purge | 358, 558 | Deletes took 1.0 s at p99 in the partitioned view, and 16 and 27 s in the views of one process, whose machines were 84% busy or stolen. |
| Single purge | 568, 3,625 | Three thresholds. The hosts refused 0.06% of the deletes, against 4.7% before, although [their leaders were hardly spread](../decisions/leaders-spread-over-machines.md). |
| Replay; import | 348, 671; 461, 886 | |
| After the directory's outage | 17,695, 44,892 | No threshold. The partitioned view had caught up after about 10 s, and the views of one process needed 30 and 50 s. |
| Outages of two relays and of a host, the others | 568, 2,478; 374, 3,932 | Both thresholds, in the views of one process. |

**The probes that failed in the directory's outage are late in a view.** All 49 were in the slowest view. A new counter shows that in 20 searches a view had the revision, and the probe
ran out of time or pages in the timeline. That view used 3.4 cores before the outage and 4.2 after it, on a machine with 14% idle and 24% stolen time. So it had under one spare core for 240,000 commits.
My first guess had been the probe's paging alone.

The purges failed, so the third question was skipped: the whole network has 24 such views, and would only repeat that.

## One view of 30 million accounts, on 14 query nodes

`synthetic/target-wide.yaml`, which is `target.yaml` with 14 query nodes and 16 generators, and with [a queue of fills for each partition](../decisions/fill-queues.md): 51 machines with 362 cores. No query node had AVX-512.
**It fails 9 of its 10 thresholds.** No answer was wrong, all 600,000 damaged repositories were repaired after 96 s, and no other was fetched. The backfill took 610 s.

| Window | Reads answered per second | Failed | Query nodes: computing, kernel, network, stolen, idle, % | Partitions: the same | The tunnel's thread on a query node, cores |
|---|---|---|---|---|---|
| Medium, at 60,000 first pages/s | 77,600, against 30,700 before | 4%, against 55% | 28, 14, 11, 4, 42 | 33, 11, 9, 4, 41 | 0.6 |
| Peak, at 180,000 | 111,000, against 95,900 | 47% | 52, 20, 15, 6, 7 | 21, 7, 7, 1, 64 | 0.92 to 0.94 on all 14 |

Here the cold start does not collapse: in the last 10 s of the medium window, the generator that I watched had no failed read. At the peak, a call for a fill took 155 ms at a query node while the partitions were two thirds idle,
and four of five refusals were for too many fills. A profile of a query node has no single cause: 29% reading the cache, 18% system calls, 10% allocation, 7% faulting in new memory, 6% tokens, 6% compression and 5% sending refusals.

The tunnel that carries a machine's traffic has one thread, which was saturated on every query node, so fills may have queued behind responses there. That raises another question:

4. Is the limit at the peak that of one machine's network, or of the view? The same workload with 30 query nodes and 24 generators of 6 cores, and a cache of 8 GiB, on 75 machines.

## The same view, on 30 query nodes

I expected about twice the reads. **It answered a quarter: 27,600 a second at the peak, and 84% of all reads failed.** No answer was wrong, and all repositories were repaired after 81 s. The backfill took 857 s.
These machines lost more time: 15% on average at the query nodes, against 6%.

| In the medium window, from 10 to 30 s | 14 query nodes | 30 query nodes |
|---|---|---|
| Reads answered per second, in the whole window | 77,600 | 12,200 |
| Queries of fills per second at a partition | 125,000 | 280,000 to 670,000 |
| Time of a fill there, ms | 0.8 | 48 to 335 at 19 of the 20, nearly all of it waiting for a processor |
| Partitions: computing, kernel, network, stolen, idle, % in the whole window | 33, 11, 9, 4, 41 | 50, 12, 11, 7, 20 |
| Cells per second that a query node filled; failed to fill | 21,000; 300 | 33,000; 9,200 |

The first column's second and third rows are from one partition, and the last row is from one query node.

**The work of warming up grows with the query nodes times the partitions.** Every query node loads the same popular posts, and asks all 20 partitions for the counts of each. Half of the partitions were saturated in the first
15 s, at under 10,000 reads a second. A partition refuses fills beyond 512, and a cell that one refuses is asked of all of them again by the next read (`TestKnownIssueRefusedFillIsRepeatedAtEveryPartition`), which probably keeps them saturated. They were idle as soon as the reads ended.

So the question has no answer for the warm state, which this run never reached. The fill queues removed the collapse beside one slow partition, but not the one in which all are too slow.

## What stands in the way

| Of | It is | Shown by |
|---|---|---|
| 250,000 reads/s in one view of 30 million accounts | Counts, which every query node loads from every partition | Few query nodes run out of processors or network at about 8,000 reads/s each, and many saturate the partitions. Counts kept from the change feed, or at the subject's partition, would remove the factor of 20. Neither is built. |
| The purge, and catching up after an outage | The processor time of a view of one process | Two such views needed 16 and 27 s for deletes that the partitioned one applied in 1 s. |
| Freshness p99 under 60 ms on one machine | [Stalls of the one disk](tail-of-freshness-at-peak.md), and then a view's garbage collection | 56 to 73 ms without the stalled seconds |

[The earlier table](where-the-time-goes.md#what-stands-in-the-way) still holds for distance, small hosts and loading.
