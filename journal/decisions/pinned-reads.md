# A read keeps the snapshot at which it began

## Problem

`workloads/active-readers.yaml` failed 31 to 47% of its reads. A copy with 40% of its population and rates, and a view on two
processors, failed 45%. Each assembly of a response read the cache's newest state. A read that had waited for a fill therefore saw
newer items, missed their cells, and waited again. Five files patched that afterwards: they omitted late items, pinned single
repositories, restored undone reposts, rebuilt records from a log and subtracted later counts. Their work grew with the wait and with
the write rate, and one case still gave 503.

## The hard part

Keeping old values of cached cells is easy. A missing cell must be *loaded* for an old offset, and the indexer has moved on.

| Option | Verdict |
|---|---|
| The indexer answers at exactly the pinned offset | It needs a store snapshot at every end of a batch, hundreds a second, and members end their batches at different offsets. The node still needs the changes from there to the present. Not built. |
| Load the present state, and undo the changes since the pin | Entries and counts can be undone. A deleted record and an account's previous revision are in no change, so the feed's format would change. Not built. |
| Load the present state, and start the read again if the cell has changed since the pin | Needs nothing from the indexer, but has no bound: an account that deletes its newest posts during every fill starves the read. It is the fallback. |
| **Load a state before the pin, and apply the changes forward** | Chosen. Any state before the pin will do, so one snapshot per 100 ms is enough. Applying a change forward already existed for every kind of cell. |

The node logs the events of the last 300 ms before its oldest pin, and sends the start of that log as a fill's minimum position. The
indexer uses its earliest retained snapshot from there on. It retains only snapshots that fills have opened, for a second after their last use
and 15 s at most, so an idle partition has none and an erasure waits little. All fills use the same start, so a cell is valid for every
read, and reads with different pins still share a fill.

If the answer is from a later state, because the partition was idle or runs an earlier release, the cell is valid back to its own last
event. Only a read that is pinned before that starts again. It keeps its first pin, so the state that it caused to be retained stays in
use. In 10 s of the overloaded copy, 7 of about 14,000 reads did.

That argument needs a feed that reports every change, and it reports none for an index that is still being built. I missed this at first. A cell is
therefore not valid before the earliest state in which its partition has answered for its index.

The log is a ring with hash chains by cell key. It replaces registering a key before its fill, which could not cover the time between a
read's start and its miss.

A fill no longer waits for the feed: 0.5 ms in all for 456 calls. The price is that a miss no longer makes a read fresher than the
node's feed. Tests had relied on that, and so could an operator, so a takedown is now answered once the node has applied it.

## Versions

A change to a cached cell adds a revision, and never modifies what a reader can see. So readers take no lock, and the separate lock for
long reads is gone. A revision that no pin selects is unlinked, which bounds a cell's revisions by the number of distinct pins.

A reset of a feed used to sweep the cache, and a timer removed cells that record the lack of an answer. Both are now comparisons of a
cell's header with the snapshot.

## Result

The copy of `active-readers.yaml` has 40% of its accounts and rates, and a view on two processors. Single runs, on a machine that others were
using, and each later row also has unrelated changes. The first three had half of the warm-up.

| State | Reads/s offered | Failed | Read p99, ms | View's cores |
|---|---|---|---|---|
| Before | 1,400 | 45% | never | 1.88 |
| Pinned reads alone, while other work probably took a quarter of its processors | 1,400 | 47% | never | 1.45 |
| With priority over that work | 1,600 | 17% | never | 1.90 |
| With admission by delay, and the feed index | 1,700 | 0 | 126 | 1.21 |
| Three times the reads | 5,100 | 0 | 138 | 1.76 |
| The same, with [whole sets of followers](preloading-new-posts.md) | 5,100 | 0 | 18 | 1.53 |
| That, at the original rate | 1,700 | 0 | 15 | 1.23 |

I had expected the pin to end the collapse by itself. It removed the scans of the log, but a fill still queued for a turn behind the reads that
waited for it, for 25 to 225 ms, and the cold cache never became warm.

A quarter of `realistic.yaml`'s population, with two partitions, at 12,100 reads/s and 70% of two processors, has a read p99 of 7.8 ms. In two other runs the node got only 1.3 to 1.4 processors, and p99 was 556 and 860 ms. A read takes:

| Part | µs |
|---|---|
| Merge, hydration and rendering | 41 |
| Compression | 23 |
| Sockets, HTTP, admission and the runtime | 42 |
| Following the feeds, in the query node and in the indexers | 5 and 4 |
| Fills, likewise | 4 and 14 |
| **All** | **133** |

The assembly has no peak left. Its largest parts are cache misses in lookups, searches of the viewer's relations, and copies, with 3 to 4 µs each.

## What still pins again

A read starts at a new snapshot after it has waited for a minimum revision, loaded labels from the node's disk, called a feed generator, or fetched a
window of search candidates. A search reads the indexer's present state, and adds the matches that were written up to the new snapshot.

## Tests

`TestEveryCellOfAReadHasThePinnedRevision`, `TestWorkOfAReadDoesNotDependOnLaterWrites`,
`TestTimelineWhoseAuthorRepostsAndDeletesOldPostsIsServed`, `TestRetainedStatesAnswerFromTheEarliestAndCloseEachOnce`.
