# Each partition's filter of lists in every query node

## Problem

A partition holds the likes and follows that its own accounts wrote, so a query node asked all of them for the counts of every post. [With 30 nodes and 20 partitions](../measurements/final-runs-on-many-machines.md#the-same-view-on-30-query-nodes)
that was 280,000 to 670,000 queries a second at each partition. Most had an empty answer. The preloads of new posts did the same without any pacing: in a small copy they were two thirds of all calls.

## Options

| Option | For | Against |
|---|---|---|
| A resident table of all posts' counts, which a study of the limits recommended | A popular post asks only its owner. | About 40 bytes for each post with engagement (estimate). It covers no list of replies, followers or blocks. Counts are stored by hash among all other entries, so each node's load would scan each partition's whole table. Every count is a sum that must be undone to the pin, and an error in it is a wrong answer. |
| One owner node for each cell | No new state | The study measured that 14 nodes sent only 2.3 times the queries of 2. |
| **A copy of each partition's Bloom filter of lists** | The partition already has it. About 2 bytes for each list of each partition. It only grows, so it needs no versions, and a surplus bit costs only a query. | A post with likes in every partition still asks them all, once for each node. |

Only the last was built. [An earlier entry](fill-queues.md#rejected-on-paper) rejected it because the filters have 192 MB each. But that is their capacity: a filter can be folded, by taking the union of adjacent words, until 1% of absent lists pass.

## Design

1. A node notes its feed's position, and starts recording the lists that the feed adds to. The partition sends its folded filter, and the first offset from which that is complete. The node adds what it has recorded, and every later entry before it publishes the snapshot.
2. So a list that the copy lacks is empty in every state from that offset to the node's latest. A flight takes that as the partition's answer at its own start, and the logged events apply to it as to any other answer. Nothing else in the protocol of snapshots changes.
3. A reset of the feed discards the copy, and a split replaces the whole cache. A copy is reloaded once the feed has raised its load by about 40%. It does not cover an index that the partition or its feed lacks.
4. The copies take at most an eighth of `--cache-bytes`, outside the Go heap. A partition whose share would let a quarter of the absent lists pass is asked for everything, as is one of 2ed7ce04, or one that is still building its filter.

**The synthetic dataset flatters this.** It has no old likes, so a cold post usually asks its owner alone. By calculation, a network with two billion pairs of a post and a partition that holds its likes needs 3.6 GB of filters, and so a cache of 29 GB, for the full gain.
Below 8 GB it would get none, and only [the limit of calls](calls-in-flight.md) would protect the partitions. That size was not measured.

## Merged batches of the feed

Each batch of a feed is a packet, its acknowledgment and a snapshot. A partition now pauses after a small batch for 0.5 ms for each other partition of its size or, if they are more, each other reader, up to 16 ms.
So neither side handles more than about 2,000 batches a second. My first version ignored the readers, and each partition of 30 nodes still sent about 3,000. The only reader of a partition with all slots, a feed that is catching up, and the feeds of
Jetstream and of splits do not pause. It adds up to that pause to freshness. With a pause of 7.6 ms, it gained nothing for one node at 2,000 commits/s on 20 partitions (2,541 and 2,630 packets a second). Its gain at 8,000 was not measured by itself.

## Checks

- `TestFilteredCountsMatchThePartitions` compares counts and lists with the likers' own entries in the same snapshot, under seeded writes, paused feeds, resets and late filters. Omitting either the recorded lists or the later ones fails it.
  Ignoring the filter's first offset did not, so `TestFilterIsNotUsedBeforeItsPosition` was added, in which that gives a count of -1.
- `TestFilteredCountsSurviveFailoverRebuildAndSplit` does the same with real indexers.
- A view with indexers of 2ed7ce04 and new query nodes, and one with the reverse, each passed a small synthetic workload with 4,013 responses or more checked against the dataset.

[The measurements](../measurements/fills-of-many-query-nodes.md) have each change's gain.
