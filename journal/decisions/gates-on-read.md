# Threadgates, postgates and list blocks

## Problem

Hosts accepted these records and views ignored them. The reference AppView decides whether a reply violates a gate when it
indexes the reply, and stores the verdict. Here the gate, the reply and the follow that a rule asks about are in three
partitions, and a view that backfills receives them in any order.

## Options

None was timed; the choice follows from the promises.

1. A verdict at ingestion needs reads across partitions on the commit path, and two views of the same repositories would disagree.
2. Applying the current gate to all replies on read hides a whole discussion when its author closes it, which the reference does not.
3. On read, but sparing replies whose sort time lies between the post's and the gate's. Chosen. A reply that is backdated
   to before the post is not spared. One that is backdated into the interval is, and a later unfollow hides an earlier
   reply: both differ from the reference.

To keep this off the common path, a cached account carries its numbers of gates and list blocks. Asking for both gates
with every post would have doubled the queries of a cold post. List membership is one lookup per list and account, shared by all viewers,
since a moderation list can be too large to cache whole.

Blocks between two other accounts still hide nothing from a third, unlike in the reference, because a thread would then be
shorter than its count.

## Answers that are not final

An unconfirmed account, and a count whose partition is down, are cached like any other cell, so that a read can finish.
No change announces their end, so they are evicted after 125 to 250 ms, the second kind only once every feed is healthy.
The plain accessors fail a read that touches a partial cell, and only the views that can omit a field use the tolerant ones.
So an app cannot rank by a partial count. A viewer's inbound blocks fall back to one lookup per author, which needs only that
author's partition.
