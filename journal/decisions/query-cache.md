# The query tier: a coherent cache against scatter-gather

## Problem

A timeline of 30 posts reads about 60 author feeds, 45 posts with four counts each, and 40 accounts, spread
over every partition. It must show each repository at one revision, and has a budget of 100 µs. A cached
Pebble read alone costs 6 to 13 µs.

## Design

The cache is one consistent state, at one offset of each change feed. A handler runs against it under a read
lock, without I/O, and records its misses; they are filled in batches and the handler runs again. The rules that
make this right:

- A fill is published only at the cache's offsets. If the feed is behind the fill, the fill waits. If it is ahead,
  the changes in between are replayed on the new cells. The first idea was a buffer per key in flight; a linked
  list of recent batches, which each fill retains and the garbage collector trims, needs no bookkeeping.
- Publishing a fill excludes no reader, because the cell belongs to the state that readers already see. Only
  changes to cached cells do, and the writer finds those before it takes the lock.
- There are two read locks. The writer first waits for long reads, while short ones continue.
- A feed reset or a new routing table discards everything. Counts mix all partitions, so keeping the cells of the
  unaffected ones would save little. The price is a cold cache after each split.

Reasoned about and not built: multi-version cells, with which readers never wait. They cost another reference per
cell, and references turned out to be the whole cost ([read-memory-latency](read-memory-latency.md)). With the
lock, p99 inside the node is 98 µs without writes, 226 µs at 8,000 commits/s, and 290 µs with 50,000 deletes/s on
top (`BenchmarkTimeline`; those deletes are of posts that are not cached).

## The comparison

Scatter-gather is commit 509782f, "Add plain scatter-gather as an experiment": the same handlers over a private
store for each request. It does not check that its rounds saw the same revisions, so it violates P3 and its cost is
a lower bound. Both ran on one core against one real indexer with 60,000 accounts and 4.7 million records:
`mumble bench`, timelines of 37 KB, 5,000 skewed readers, whose working set is about 190 MiB. The machine was shared
(load 20 to 65 on 32 cores). The figures are CPU per timeline.

| Variant | Reads/s offered | Query node | Indexer | p50 | Runs |
|---|---|---|---|---|---|
| Scatter-gather | 300 | 2,530-2,700 µs | 8,460-9,550 µs | 10-21 ms | 3 |
| Cache, first two seconds after a start | 300 | 2,270 µs | 4,590 µs | 10 ms | 1 |
| Cache of 8 MiB (4% of the working set) | 300 | 2,140-2,230 µs | 5,790-5,830 µs | 8-15 ms | 2 |
| 32 MiB | 600 | 1,260 µs | 3,360 µs | 4.7 ms | 1 |
| 96 MiB | 600 | 940 µs | 1,740 µs | 3.8 ms | 1 |
| 2 GiB, still warming | 600 | 560 µs | 770 µs | 1.5 ms | 1 |
| 2 GiB, warm, saturated | 15,000 | 79-84 µs | 3-4 µs | | 3 |

The cache wins at every size, because popular authors and posts are shared even when readers are not. But a miss
is a hundred times a hit, so a node's capacity is decided by its hit rate: plan for 33 to 40 KB per active reader.

## What failed

- **Thrashing.** The first run with 8 MiB completed 3 of 600 reads/s. Up to 512 reads were filling at once, and
  each evicted the others' cells before they could be used. Filling reads are now limited to one per 2 MiB of
  cache, and a read that has missed more cells than the cache could hold is refused. A 32 MiB
  cache that is offered 3,000 reads/s now completes 1,080.
- **A deep read of a hot list never ended.** The first window of a list was trimmed as items arrived, which opened
  a gap before the window that had just been filled, on every round. Trimmed items now become a window themselves.
  `TestDeepReadOfAListThatGrowsDuringEveryFill` timed out before that change.
- **A cursor of another list could hide follows from other readers**, found by reading the code: the window that
  it created claimed a range that had not been loaded.
- **Batches did not form by themselves.** With eight workers they averaged 4.7 cells. Pacing them cut the calls
  from 69,700 to 18,000 in the same run, and the node's CPU per read from 1,003-1,017 to 916-961 µs, for 2 ms more
  on a read that misses. The indexer's CPU did not fall. The gain should be larger where a call crosses a real
  network to several partitions; that was not measured.
- Inserting new posts straight from the feed would save each node a fill per post. It is wrong: likes from another
  partition can precede the post, and its counts would stay too low. They are loaded with the next batch instead
  ([fill-cost](fill-cost.md)).
