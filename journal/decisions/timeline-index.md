# An index of every account's newest feed items

## Problem

A page uses at most 31 of a reader's 400 followed feeds, but the cache loaded up to 12 items of each to learn one timestamp. For 30,000 readers among 30 million accounts,
those lists were 76% of 7.7 GB, and a first timeline took 230 queries. A million readers would have needed about 85 GB.

The roofline of a merge is 400 independent loads of one word, and about 60 more for the 31 feeds that can be on the page and their DIDs. At 10 to 20 ns for an overlapped miss, that is 5 to 9 µs.

## Design

- `accountid` numbers DIDs densely. A reader's follows are a sorted array of those numbers, with 8 bytes of record key each: 12 bytes instead of 84.
- Each account has one **key** of 8 bytes: an upper bound of its newest time in seconds, above the address of its **head**. The merge gathers the keys, selects the largest by
  branch-free partitioning, and opens only those heads. The key sorts by time and is the address too, so there is no second array to miss in.
- A head has *every* item from some time on, and says so in `RestBound`. That one invariant covers the hard cases. A backdated item below the bound is ignored. A record key that is no TID, or too many
  equal times, raise the bound. A deletion only shortens the head. When a merge reaches the bound, it continues in the author's ordinary list in the cache.
- Heads are immutable and chained by version, so a read at an older pin takes no lock. A key is lowered only once no pin can see the deleted item.
- An indexer streams the heads of one snapshot. The node keeps the changes that arrive meanwhile, and applies those after the snapshot's offset.

**The index is only an accelerator.** Until every partition is loaded, a timeline uses the lists alone. So a start, a reset, a split and an indexer of an earlier release need no
protocol of their own. A reset of one feed discards the whole index: reusing the other partitions' heads would need a wait for old pins, and resets are rare.

## Options

| Option | Result |
|---|---|
| Only the newest time of each account | Needs no versions, but a first page would still load 31 lists before its posts. Not built. |
| One fixed line of 64 bytes, as in the prototype | Its items had 8 bytes because they named interned posts. An exact position takes 16 bytes and a repost 40, so a line holds three, and frequent writers would always overflow. |
| A hash table of DIDs instead of dense numbers | Also one miss per follow, but 4 bytes more for each follow, and the fallback needs the DID back. Not built. |
| Heads in the Go heap | They would count toward the heap's limit, which follows `--cache-bytes` and not the population. |
| Heads stored in the indexer's account rows | A snapshot would be one sequential scan, at 1.1 instead of 5.9 µs per account. It enlarges the row that every commit rewrites, and needs a format step. Not built. |

The last deserves another look if stores exceed memory. The scan reads the lists in stored order, but still touches most blocks of their table, and I measured it only in memory.
For 30 million accounts in 8 partitions, `BenchmarkScanOwnLists` predicts 22 s of CPU time in each, of which 4 s are serial. The query node needs 0.6 µs per account.

| Items in a head, among 2 million accounts | Resident at the start, MB | Queries of a first page |
|---|---|---|
| 4 | 381 | 97 |
| **4, and up to 48 within 6 hours of the newest** | 483 | 97 |
| 8, and up to 48 within 24 hours | 881 | Not repeated after the fix below |

These accounts write 21 items a day, far more than real ones. The longer heads gain nothing on a first page here. I kept them for later pages and for readers of a few frequent writers, which I did not measure.

That table first showed *more* queries for longer heads: 107, 112 and 131. The first assembly of a read has not got the follows yet, so it merged the viewer's own feed alone, and fetched posts that the page never showed.
Without them the cache of 700,000 readers fell from 17.7 to 12.4 GB.

## Results

`BenchmarkMerge`, for 31 items among 30 million accounts, on a loaded Xeon:

| Step | 400 follows, µs | 39,000 follows, µs |
|---|---|---|
| First version | 15.8 | 980 |
| Partitioning with a borrow instead of an `if` | 14.1 | 733 |
| Prefetching the keys into the second-level cache | 12.3 | 698 |

A page after a cursor takes 18 µs, because every feed with a newer item must be opened. In the profile of a whole timeline, the merge takes about 9 µs, and formatting and hashing the items' URIs 4 more.

`BenchmarkScale` has 30 million accounts, 400 follows and 30,000 readers, over an in-memory partition, without sockets. These are three alternating runs on 8 shared processors.
"After" includes the new cache, and the faster compression and request path.

| | Before (ab44d024) | After |
|---|---|---|
| Cache | 7.7 GB | 0.96 GB, and about 6 GB of index |
| Queries of a first timeline | 230 | 99 |
| CPU time of a first timeline, with the partition's | 3.6-3.8 ms | 1.15 ms |
| One collection | 3.6-3.9 s | 0.07 s |
| Warm timeline beside 8,000 commits/s | 62-83 µs | 52-65 µs |
| The same, compressed | 105-146 µs | 82-98 µs |
| Time to load the index, while the same processors generate it | | 14-16 s |

With a million readers, in one run, the cache had 16.3 GB and the process at most 28.2 GB, with `GOGC` at 15 and the benchmark's million requests included. A compressed timeline took 87 µs.
So 32 GB suffice, with a tighter heap limit than the default of 1.5 times the cache. **The goals of 16 GB, and of 75 µs for a compressed timeline, are not met.** Most of the memory is now posts and profiles, and most of the time hydration and compression.
