# What a fill costs in a large partition

## The problem

With 30 query nodes, a view of 30 million accounts answered 54,000 of 180,000 reads/s. Each of its 20 partitions (6 cores, 96 million records, `--cache-bytes 6GiB`) answered
64,000 to 126,000 queries/s, about 40% of them from the store, while 190 fills waited for a turn. Four profiles of 10 s, 3.1 cores each:

| Part | Share of the process | Why |
|---|---|---|
| The store: lists, counts, records, accounts, own entries | 13, 12, 11, 5, 5% | 46 µs a query. Block cache lookups were 8%, and blocks that were absent 15%. |
| In lists, the owner of each DID prefix | 4.5% | 1.5 million accounts in a direct-mapped cache of 1 million, which started empty |
| The cache of results | 15% | 384 MiB, about 40 s of results. A lookup was a chain of five cache misses. |
| Compactions into the last level | 7% | They ran before any write: reads had triggered them. |
| System calls of fills and feeds | 8% | 4,800 calls/s |

The flat profile was first loads of a line (`atomic.Add`, `matchH2`, `cmpbody`), at about 1 µs each. Of all roles with large caches, only the indexer had no huge pages.
The machines were 20% idle: turns were held for 4.8 s each second, of which the store used under 2 s of CPU time.

Wrong guesses: that the posts index without rows had made reads dearer (only its count is read, from the account's row), and that checks added since the last release had (opening a fill's state is 0.3%).

## The changes

| Change | Its gain |
|---|---|
| The heap and Pebble's blocks on huge pages. glibc reads its own setting only from the environment, so the linker wraps `calloc`. | Benchmark, before the other changes: 22.0 to 19.9 µs a query; after them: 15.5 to 11.3 |
| Results in a circular log with an index of one cache line for each key, prefetched for 32 queries at once. An entry that is read late in its life is written again. | With the next two rows: 22.0 to 15.5 µs. Not timed apart. In a real process, lookups and writes are now 7% of the profile. |
| No filter of the last level for reads that usually find their row | See above |
| Pooled buffers | See above |
| Above 1 GiB, two thirds of the store's memory go to results and counts: 1.2 GiB of results at 6 GiB | Not measured apart; see the second run below |
| The owners of prefixes in a four-way cache of 2 million, loaded by one scan | At most 4.5% |
| A table of the counts below 255, filled by the scan for the filter of lists and kept exact by the feed | At most 12%. Benchmark, with too small a table: store reads fell from 0.64 to 0.53 a query, and the CPU time did not fall (12.7 µs, on a noisy machine). |
| No compactions that reads trigger | Real processes: 2.0 and 0.3 s of 12 s before, none after |
| Up to half as many brief fills as there are processors run without a turn | Not measured apart: the idle time did not appear on one machine |

The benchmark is `BenchmarkRemoteFills` with `-benchtime 100000x` (10 million records, 3 cores, third round), once for each figure, on a loaded machine.

Real processes (3 partitions with 3.2 million records and 768 MiB each, 6 query nodes, 7,500 reads/s, alternating, no wrong answer):

| | Before | After |
|---|---|---|
| CPU time in fills for each query | 13.5, 12.3 µs | 10.1, 9.8 µs |
| The partitions' cores | 2.13, 2.21 | 1.74, 1.85 |
| Their resident memory | 2.9 GB | 3.4 GB |

So a small partition gains a fifth, not a multiple. It has few counts to answer, and its caches had no extra memory.

The run on many machines was repeated once, with these changes and those of the query nodes together. It answered 246,000 reads/s, none failed at the peak, and their p99 was 104 ms.
The same partition at the peak:

| | First run | Second run |
|---|---|---|
| Queries/s, and the share that read the store | 108,000; 39% | 145,000; 23% |
| Cores | 3.3 | 2.4 |
| Mean duration of a fill | 87 ms | 0.35 ms |
| Idle time of 11 partitions' machines | 15 to 27% | 36 to 66% |

That is 1.9 times the queries per core. The store is still half of the profile, at about 37 µs a query.

## Costs

Huge pages make the heap's tables resident from the start: 170 MB more at `--cache-bytes 768MiB`. A count is found by a keyed fingerprint of 56 bits within its bucket, so one table in 10^9
confuses two lists. Its slots are never freed: once it is full, new lists are read from the store until the next start. Each entry of the feed costs one more cache miss, and a removal one more hash.

## Not done

- **Sharing concurrent equal misses.** A fill waits 42 ms, and a result was kept for 40 s, so few misses should coincide.
- **Blocks of 4 KiB.** Copying, checking and decompressing blocks is about a fifth of the benchmark's fills, but smaller blocks make purges dearer ([view-compaction.md](view-compaction.md)).

What remains is the first read of each record, account and list: one block from the page cache, and a seek in every level.
