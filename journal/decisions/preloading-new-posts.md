# A feed loads new posts before it applies them

## Problem

With nothing evicted, a read still waited for 0.2 fills, mostly for posts that the feed had just carried. A wait repeats the assembly.

## Options

The feed has a new post's record, but a like can precede its post by any time, in any partition. Counts must be exact.

| Option | Verdict |
|---|---|
| Assume counts of zero | Wrong after any reordering |
| A stored high-water mark of liked record keys, with exceptions | Needs replicated state and a format step, and does nothing for a reply's parent or a reposted post. Not built. |
| Copy each partition's filter of lists to every node | Hundreds of megabytes per partition. Not built. |
| Add new posts to the next batch that reads cause | The former design. A reader of 400 active accounts usually finds one that is still in flight. |
| **Load the cells, then apply the batch** | Chosen |

A fill is answered from an earlier state, so it needs nothing from the feed. It gives "no such post" and the counts so far, and the batch then
supplies the record. No snapshot has an item without its cells. Only posts of cached accounts are loaded, with their parent, root, quote or
reposted post, and one more level.

The feed waits for at most 20 ms, and not at all while preloads take 10 ms on average, as between sites. It also stops waiting when a response is
ahead of it, because that fill then waits for the feed. Without this rule, every post of an idle view would take the full 20 ms.

The limit has a cost in overload. In two runs of the realistic mix in which the query node got only about 1.3 of its two processors, fills took 16 to 19 ms,
probably in the node's own run queue. The feeds stopped waiting, and waits rose from 0.10 to 0.29 per read. Waiting longer would delay every commit instead, and freshness ranks first. That
trade-off was not measured.

Pushing the records of likes into cached lists was not built: they were the first miss of under 3% of the waits in `active-readers.yaml`.

## What reads still wait for

First misses in 10 s of a copy of `active-readers.yaml` at 40% of its size, 10 s after the load peaked, with 17,000 reads:

| First miss | Waits |
|---|---|
| Whether an author follows a viewer who has over 1,000 followers | 4,594 |
| A post, first read in this run or by an uncached author | 1,841 |
| The first read of a list or a count | about 2,500 |

The first was a surprise, and took half of the store's time. Such a viewer's followers are not cached whole. Answering from the
author's own cached follows was not enough: at three times the reads, these were still 10,900 of 21,300 waits. Loading up to 10,000 followers in a second
step left 59 of 10,000, and the view's processor time fell by 13%, together with cheaper loads of follows and likes.

## Notifications

A page of 50 converted each record to JSON on every read, and took 235 µs in `BenchmarkEndpoints`. A like, repost or follow is now rendered once, when it is
loaded, and a post's notification uses the post's cell: 42 µs.
