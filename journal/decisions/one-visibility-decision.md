# One visibility decision, tested on every route

**Problem.** Independent, model-run tests found 17 ways in which a takedown, label, block or gate held on one path and not on another. Most were a second path with a subset of the first one's checks.

## The test

`TestEveryRouteAppliesEveryVisibilityRule` takes the routes from the router. An author has one record of each kind, all with one marker text, and third parties quote, list and answer them. The test calls every route with parameters derived from every record,
reads both streams and the media, applies one of 17 rules, and repeats the calls. A second test fails for a route that neither shows the marker beforehand nor is listed as having no content, so a new method cannot pass by returning nothing.

It found one more race: a label was visible to reads during its fsync, before it was queued for the partition, so a stream that started then did not wait for it.

## The root of a thread

A reply's `root` is only a claim. The true root is at the top of its parents, and each parent that is not cached costs one round of fills.

| Option | Result |
|---|---|
| Follow the parents in every read | Exact. Rejected on paper: a cold timeline would need as many rounds as its deepest reply has ancestors, instead of 3. |
| Unlink a reply whose root differs from its parent's | Rejected on paper. It changes what honest clients with a wrong root get today, and two agreeing replies still pass. |
| Follow them in threads, and elsewhere only after a disagreement | Built first, and [replaced by the exact search](../bugs/chain-of-false-roots.md). Threads load the ancestors anyway. |

Outside threads, a refused reply was therefore missed if it, its parent and its grandparent all name the same false root. That needs an allowed account's help, and the gated post is not shown beside it.
The first version stopped at any two posts that agreed, which let a feed show a refused reply under the true root.

The exact search was built later, and measured with a cold, signed-in `getPosts` of one honest reply. Both variants close the gap.

| Fills at a depth of | 1 | 5 | 30 | 200 |
|---|---|---|---|---|
| Stop at agreement | 2 | 2 | 3 | 2 |
| Follow every parent | 2 | 6 | 12 | 13 |
| The same, and prefetch from the first ancestor | 3 | 5 | 5 | 6 |

Every reply in every feed would pay that, and one cache lookup for each ancestor when warm. No shortcut exists: two chains that differ only in their top link need different answers, and a partition has only its own accounts' posts.
It was not kept at first, because the only account that is notified, or shown as the parent, has itself named the false root.

## The blocks of a hidden author

Refusing all followers, as the rule for the author's follows does, would hide allowed replies. An index that keeps hidden entries would need a rebuild of every partition, and would cost a row for each block.
So the cache reads the stored records. Their cells are keyed by revision, and need no change feed. A takedown of one block record of a hidden account applies only once that cell is evicted.

## Labels with one creation time

A sequence number in the replicated command would need a new format, and a restored labeler reuses those numbers. Letting the last writer win would let a node in its backfill lift a takedown.
An order time that each node derives from the stream needs neither. A node that has read only a compacted stream derives an earlier time, so its next label with that same `cts` loses to the stored one until another node sends it.

## Cost per read

`BenchmarkEndpoints`, typical account, warm cache, three alternating runs on 32 cores with a load average of 200. CPU time in µs, as the median and range.

| Read | Before | After | Fills and rows of the first read |
|---|---|---|---|
| Timeline, 30 posts | 27.3 (25.5 to 30.1) | 25.5 (22.4 to 25.9) | 3 and 333, unchanged |
| Author feed, 30 posts | 22.8 (20.8 to 24.2) | 18.1 (14.6 to 19.2) | 4 and 125, from 123 |
| Notifications | 27.6 (26.6 to 35.2) | 35.9 (31.3 to 36.1) | 3 and 106, unchanged |
| Thread | 5.8 (4.3 to 6.4) | 5.4 (5.3 to 5.8) | 1 and 4, unchanged |
| Profile | 4.4 (3.4 to 4.9) | 4.8 (4.5 to 6.5) | 1 and 4, unchanged |

The differences have both signs, and are as large as the noise of that machine. Allocations are unchanged. These threads have no replies, so the search through a deep thread was not measured.
