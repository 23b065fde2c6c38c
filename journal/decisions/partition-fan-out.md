# The cost of a cold read over many partitions

## Problem

Backlinks are stored with their source, so a miss of a count, of a list of replies or of incoming blocks asks every partition. The goal was that the CPU time of a
cold read at most doubles from 4 to 40 partitions. **It grows 2.0 to 2.15 times**, after the changes of the last section.

## Measurement

`mumble bench --workload workloads/fan-out.yaml`, with `viewPartitions` of 4 and 40: the first 12,006 reads of one query node at 4,000 reads/s, on 20,000 accounts, with a mean response of 13 kB. All
processes ran on one otherwise idle machine with 32 cores (AMD EPYC), and no read failed. Figures are µs of CPU time per read, as the median and range of three alternating runs. They
include the idle cost of each process.

| Design | Partitions | Indexers | Query node | Total | Bytes/s to indexers |
|---|---|---|---|---|---|
| Counts with their source (2685dbf) | 4 | 863 (703 to 931) | 502 (442 to 671) | 1,365 | 4 MB |
| | 40 | 2,541 (2,472 to 2,793) | 842 (825 to 1,272) | 3,366 | 27 MB |
| With a cheaper filter and HTTP server (96a5e55) | 4 | 760 (710 to 820) | 473 (449 to 496) | 1,233 | 4 MB |
| | 40 | 2,387 (2,326 to 2,424) | 861 (841 to 900) | 3,248 | 27 MB |
| Lower bound for counts by subject | 40 | 1,648 (1,647 to 1,685) | 738 (737 to 760) | 2,385 | 9 MB |

The last row is no implementation. It is 96a5e55 with `planner.queryAll` sending each count to the subject's partition alone, so its counts are wrong, and it does none of the aggregation.

The two changes of the second row were measured only together, and saved 6% of the indexers' time. The filter now answers for an absent key with one cache miss instead of up to five. The leaner
HTTP server was removed again: it does not notice a caller that has gone, which hedged fills rely on.

## Why counts stay with their source

Counts by subject would save at most 27% at 40 partitions, which gives 1.9 times the present cost at 4. They would also lower that cost, which was not measured, so their own ratio would be higher.
More than half of the growth remains, because lists still ask every partition, and so nearly every batch still makes 40 calls. In a profile on a busy machine, the store was a fifth of an indexer's time.

Against that, every like would become a write to a second partition, exactly once through rebuilds and splits. A popular post would load one partition, and a count would have a position in 40 feeds, which the query
cache needs to keep it equal to its list.

## Wrong guess

My first workload kept the cache cold by making it 32 MiB. That also limits a node to 16 reads that wait for fills, so batches stayed small and half of the reads were refused at 40 partitions. It measured that limit.

## Fewer calls

A profile at 40 partitions put about 40% of an indexer's time in the fixed cost of calls. The pacing did not bound them, because a full batch is exempt, and 1,024 cells fill one about as
often as the pacing allowed. d35fb5b lets a batch grow with the square root of the partition count, up to 3,072 cells, and removes the floor of 150 batches/s. It also encodes a query once
for all partitions (10% of the query node's profile), and sorts a relation once instead of after each partition's answer (4%). They were timed only together, in three alternating runs:

| Version | µs at 4 partitions | µs at 40 | Ratio | Read p50 at 40, ms |
|---|---|---|---|---|
| Before | 1,560, 1,631, 1,291 | 4,072, 3,835, 3,637 | 2.61, 2.35, 2.82 | 25, 17, 16 |
| After | 1,499, 1,339, 1,359 | 3,217, 2,657, 2,762 | 2.15, 1.98, 2.03 | 21, 18, 18 |

Slower pacing would meet the goal, but every round of a miss would wait longer. An indexer also reads its metadata and position from the store for each call, which is 6% of its time.
