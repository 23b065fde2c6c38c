# The cost of a miss

## Problem

With 28 query nodes on two partitions, the indexers were 86 to 93% busy with fills, even when the caches were warm, and a cold
start took 140 s ([scale-out](../measurements/scale-out.md)). With 32 partitions a post would have cost 129 queries.

Caches never become fully warm. Counting the waits of one node by their first miss, after 40 s of warm-up (5,000 accounts, 700
commits/s, 2,500 reads/s, with the first version of the preloads below), one read in ten waited:

| First miss | Share of waits |
|---|---|
| A post of this run | 22% |
| An older post | 21% |
| The list of likes or reposts of a post | 20% |
| The record of a like, for its `createdAt` | 15% |
| A list of follows or followers | 13% |
| Counts of a profile, deep windows, pairs of a large relation | 9% |

No cell is invalidated and filled again; each is new to the node. But every node asks for the same ones.

## Changes

Figures are from a shared machine with 5 cores for all processes, one run each, unless they name separate machines. Its latencies
were too noisy to use, so these are counts.

| Change | Effect by itself |
|---|---|
| One query for a post's four counts, with one seek if it has none (fad4e36) | Queries per cell: 4.9 to 2.2 with 2 partitions; 39 to 11 with 16 |
| Indexers cache encoded results (fad4e36) | With 24 query nodes on separate machines, 85 to 90% of the queries did not reach the store (with the filter). With 4 nodes on 3 members, a third. |
| A Bloom filter of the lists that a partition has (9b8fecf) | With 16 partitions and one query node, which gets nothing from cached results, 72% of the queries did not reach the store |
| New posts and first replies are added to the next batch (fad4e36, 862461d) | Not isolated. It moves fills out of reads and removes none. It helps only where batches are frequent: above, 54 reads/s still waited for 77 new posts/s. |
| 600 batches/s divided by the square root of the partition count, instead of 2,000 calls/s (fad4e36) | Chosen by reasoning. A call costs an indexer as much as 10 to 20 queries. |
| Each of many partitions is asked for twice its share of a list, not all of it (fad4e36) | Reasoned only |
| Packed keys and paths, one byte for an empty result (fad4e36, 9b8fecf) | With the single count query and 16 partitions: requests 64 to 29 MB, responses 48 to 25 MB |
| A profile's counts, an account's list, and a thread's replies and root are requested with the cell that leads to them (19241ab) | One round fewer, by construction |

Together, on separate machines with 3 partitions of 3 members and 24 query nodes at 260,000 reads/s, a follower used 2.3 to 2.6 of its
8 cores. That run also had one more partition than the earlier one, and unrelated changes.

With 16 partitions and only 200 cold reads/s, the indexers' CPU time fell just from 30.1 to 24.6 s, and the query node's from 10.3 to
8.9 s. At that rate the calls are the cost: reading the store is 27% of an indexer, and net/http about half of the query node. That cost
is bounded by the pacing and does not grow with the reads. A leaner transport would save perhaps 0.4 cores per query node; it was not built.

## Validating cached results

An indexer keeps a table from the hash of a subject (an account, a record, a key, a source's entries) to the last offset that changed it,
which it derives from its own feed. A cached result holds if it is not older than that offset, so nothing is ever invalidated, and a collision costs
only a miss. Removing results when they change would have needed an index from each subject to its pages.

The table had a second use that we had not planned. A fill was read at the indexer's newest offset, and then waited until the caller's feed
got there. During a purge on separate machines the indexer answered in 1.2 ms on average, yet read p99 rose from 30 to 82 ms, which points to that
wait. Now a response carries the earliest offset at which all of its results hold, which is usually the caller's own. In a later purge on separate
machines, the mean wait for the feed was at most 0.02 ms, and a call took 4 to 7 ms during it and 4 to 5 ms after it.
A view in one process does not have the table, and still waits.

## Waits that were not work

- **A snapshot waited for a parallel commit** to end. It now shares one from before the commit (3f11e67). In that purge the mean fill went from
  0.45 to 1.2 ms while batches took 20 ms. The gain was not measured.
- **A feed waited for long reads while it held the lock that fills need**, and each feed waited for another long read. Feeds now wait first, and
  together. `BenchmarkMissBesideLongReads`, p99 of three alternating runs: 8.9, 26.8 and 12.7 ms before; 3.7, 4.8 and 0.4 ms after. A first
  comparison showed nothing, because its partition answered at its newest offset, so the fills waited for the feed anyway.
- **A list that was purged from its start** kept up to 128 empty windows, which every read and change stepped through (40a2975). Found by reading.
- **Fills could take every processor** of an indexer. They now get three quarters, and one quarter while batches take over 200 ms or a follower is
  a polling interval behind. Callers prefer members by their recent latency, and followers to the leader. Reasoned only.

## The change feed

At 24 query nodes the indexers sent 200 MB/s, nearly all of it the feed.

| Bytes on the wire | Before | Paths and keys shared within a change, records packed (40a2975, 19241ab) | Without an unchanged identity (19241ab) |
|---|---|---|---|
| A like | 649 | 414 | 271 |
| One of 200 deleted posts | 161 | 31 | |

The identity comes first in a stored change, so the indexer drops it by copying, without decoding. Subscribers and splits still get it.

## Not built

- Building a new post's cell from the feed. A like can precede its post by any time, so a node would need proof that no partition has one. A
  stored high-water mark of liked record keys, with a set of exceptions, could give it.
- Returning the records of a list of likes with the list, which would save `getLikes` a round. A record can change while its entry does not, so
  the result could not be validated by one version.
