# A queue of fills for each partition

## Problem

`synthetic/target.yaml` answered 96,000 of 250,000 reads/s ([the run](../measurements/where-the-time-goes.md)). Its samples show two limits, of which the earlier entry named only the first.

| Window | Two slow partitions: ms per call | The other 18 | Query nodes | Limit |
|---|---|---|---|---|
| Until 50 s | 345 (3.7 cores waiting for the disk) and 171 (53% stolen) | 0.5 to 2.1 ms, a fifth busy | 2 to 3 of 8 cores idle, 6,000 reads waiting in each | Every batch waited for those two |
| 70 to 110 s | 33 and 7 | 1.1 to 4.1 ms | 0.4 cores idle | The query nodes' processors |

A cell cost 7.6 queries, of which three quarters never reached a store: the partition's filter of lists, or its cached results, had the answer. But they shared a call with those that did.

## The roofline

At the peak, a query node made 130 batches and 2,600 calls a second, for 8,000 waits and 34,000 cells. A partition got 104,000 queries/s, read 27,000 of them from its store, and used 2.3 of 6 cores.
So neither the number of calls nor the fan-out's work limited the partitions. A fit of three windows of one query node gives its user time:

| | µs | Per second at the peak | Cores |
|---|---|---|---|
| An answer | 200 | 14,000 | 2.8 |
| A refusal for fills, after a token and an assembly | 90 | 16,000 | 1.4 |
| A cell | 45 | 34,000 | 1.5 |

That is a rough fit: it sums to 5.7 cores, where the node had 4.8 and the kernel 0.8. The network's tunnel took another 0.9. With 6.3 usable cores and about 270 µs per answer with its cells, a node carries 23,000 reads/s.
**Eight such nodes cannot reach 250,000, whatever the fills do.** That needs about 14, and twice the 48 cores that were the aim.

## A small copy

`synthetic/target-small.yaml` has 20 partitions and one query node on two processors. For these runs a patch made one partition's store take 2 ms per query, one query at a time, which is about half
of the speed that the reads need. The first version then fails about as many reads as on 41 machines. The table has the window `medium`, at 2,500 reads/s, with the versions alternating. No answer was wrong.

| Version | Failed, % | Answers/s | Median, ms |
|---|---|---|---|
| Batches that wait for all calls | 61, 41, 45 | 816, 1,245, 1,166 | over 12,000 |
| A queue for each partition, calls to memory, and reserved turns | 56 | 931 | over 12,000 |
| **Also a limit of the straggler's flights** | **12, 16, 13** | **2,153, 2,018, 2,156** | 7, 16, 6 |
| The same without calls to memory | 41, 48 | 1,312, 1,165 | 768, 2,202 |

In the first two rows the client's backlog was still growing, so their failures depend on the run's length; the node itself answered 750 to 1,100 reads/s. The first run of each of the first three rows had 12 processors and a later peak, and the others 8.
All precede the rule that a stall of under a second refuses nothing.

- **A cell waits only for its partitions.** Each has its own queue and callers, and a cell is published by whichever answers last. The pacer still releases batches, so the calls are as many as before.
- **Calls to memory.** A *straggler* is a partition whose delay exceeds 20 ms and four times the median. Its queries for lists carry `AllowsDeferral`, and travel in calls of their own. The indexer answers those that its filter or
  its cached results cover, and declines the rest, which then join the ordinary queue. Each result is still an exact answer at a position of the feed. An earlier release ignores the flag.
- **A bounded backlog.** Once a straggler's calls have taken over a second for a second, its flights are limited, and the limit halves or doubles each second. It also cannot hold more than five eighths of the turns for fills.
  The other cells of a refused read are still loaded.

**My wrong guess was that separate queues would suffice.** They gained nothing: the reads that waited for the straggler filled the client's pool of 1,024 connections before they filled the node's turns. Either of the last two mechanisms is of little use without the other.
The first version of the reserve also refused reads in a stall of 200 ms, which waiting absorbs.

Without a slow partition, the query node took 201 and 203 µs per answer in the last 10 s of the peak before, and 189 and 184 after, in one run each.

### Rejected on paper

| Option | Why not |
|---|---|
| Each partition's filter of lists in every query node | It would also cover a paused partition, and spare the fan-out. But the filters have 192 MB each at this size, and a network with billions of liked posts saturates any that a query node can hold. This dataset has no old likes, and would flatter it. |
| Counts of new posts from the feed | New posts were 600 of a node's 34,000 cells/s, and are preloaded. In the copy, timelines caused a tenth of the missed cells. The rest are rarely read accounts, with their posts and followers. |
| Omitting a straggler's counts, as for a failed partition | Such a cell expires after 125 ms, so the cache would never warm, and a viewer's followers would become a lookup for each author. |

## Tokens

Each reader has a token for each method, and a standard host signs one for each request. A signature was verified by itself, although eight cost about as much as one with AVX-512 IFMA.
`signing.Batcher` opens a batch, yields the processor once, and verifies what has arrived. So batches are full under load, and an idle node waits for no timer.

| `BenchmarkLoad` on two processors, with the token cache disabled; three alternating runs | Timelines/s | µs each |
|---|---|---|
| Before | 9,566; 9,678; 8,979 | 187, 197, 195 |
| After | 14,616; 12,902; 10,060 (it got 1.4 processors) | 132, 137, 139 |

At a third of the capacity, the median stayed at 1.0 to 1.1 ms. With AVX2 the gain is smaller, and was not measured.

## Smaller changes, not timed by themselves

- The pages of a list's partitions are merged, and no longer sorted after each. That was 1.9% of a query node.
- A caller grows its stack once. Growth was 2.2 to 3.8%.
- An indexer sends its feed heads to 32 query nodes at once, not 8. Found by reading: a ninth node was refused, became ready, and served timelines from the authors' lists.
- A cache of 0.5 to 8 GiB has up to twice as many turns for small fills, so that the reserve takes none from a partition that is only far away.

## What stands in the way

The machine had a load average of 170 to 600. In one run the query node's threads waited 53 s for their reserved processors and ran for 55 s, so processor times hold here, and latencies do not.

| Target | Measured | Obstacle |
|---|---|---|
| No failed read beside a slow partition | 12 to 16% fail | They need data that only its store has. Several members per partition would help. A partition that is paused, memory and all, still delays every cold post. |
| 85% of the goodput at twice the capacity | 56%, in one run whose backlog was still draining | By its profile a refusal takes 18 µs, of which the kernel has 12, beside an answer of 92 to 107. Without the program's part, the bound is about 85%, and with it 75%. |
| A first read in 1 ms | 2.7 ms before and 2.6 after, on 8 partitions | About 0.7 ms of that is compaction after the backfill. Fills take 1.1 ms in the indexers, of which the follows have 0.3 and the lists 0.25. |
| A warm timeline in 75 µs | 115 compressed, 66 uncompressed (`BenchmarkScale`, 30 million accounts) | Unchanged; see [the profile](../measurements/where-a-read-spends-its-time.md). `realistic.yaml` was not run again. |
| From a restart to full speed in 30 s | In the copy with 8 partitions, the full rate within 4 s of SIGKILL, and 1% refused until 17 s. With 30 million accounts, the node is ready after 22 s on 8 processors, which also generate the heads. | Not measured with real indexers and a million readers. |
| p99 of 20 ms at 70% load | 318 ms over 90 s, with a median of 24 ms, at a load average of 600 (`BenchmarkLoad`, 30 million accounts, 10,000 readers) | Inconclusive. Collections are not the cause: one takes 3 to 4 ms, every 10 to 17 s. |
