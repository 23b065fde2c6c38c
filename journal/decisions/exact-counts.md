# A count is exact, absent or marked

**Problem.** A count is one stored sum, while lists also apply labels, gates and blocks on read. So counts included redacted likes, refused replies
beyond the newest 100, blocked followers, and part of an account that was being hidden. [Two attempts](../bugs/counts-differ-from-lists.md) walked the list on each
read, and were reverted. This one treats each cause where its data is.

## Takedowns of a default labeler leave the index

| Option | Result |
|---|---|
| A table of corrections in each query node, from the records that labels name | Rejected on paper. It is a second materialized view, which must follow the feed for every suspended account, and is rebuilt at each start. |
| A second count of redacted entries, so that clients can still opt out | Rejected on paper. Every extraction needs the account's flag, including those prepared before the command, and each post needs four more counts. |
| Remove only the entries, and keep the account active | Rejected on paper. Its blocks would stop applying while it still reads. |
| Partition leaders follow the labelers | It needs a new flag on every indexer, and the bug stays for an operator who omits it. |
| **Query nodes forward the labels, and partitions treat them like the operator's takedowns** | Built. It reuses the flags, the sweep and the streams' redaction. |

Several query nodes forward the same labels, and one can be behind. So a partition keeps, for each subject, the latest label and negation of each labeler, value
and version, and updates commute (`MergeLabelTakedown`). The leader drops updates that change nothing before it proposes. Each answer has a generation, which changes with the
leader's session; a node that sees another one sends its whole table again, which covers rebuilds, restores and splits. A node withdraws the labels of labelers that it lacks
once, at its start. That also changes the generation, so nodes with different flags converge on the union instead of alternating.

**Cost.** A client can no longer opt out of a default labeler's takedowns, and streams show them as the view's. A commit costs nothing more, unless its account has had a record taken
down: then one more point read for each write. A node with a default labeler polls each partition every 5 s, and scans its labels once for each partition after a start or an election. That scan was not measured at millions of labels.
Later fixes added [claims of labelers](../bugs/node-without-flag-withdraws-takedowns.md), and [a comparison after discarded events](../bugs/discarded-negation-leaves-a-takedown.md).

## Blocked followers

The follow is in the follower's partition, and the block in the subject's, so no index can join them. A read intersects the two sets by visiting the smaller: the followers, or the blocked
accounts with the members of blocked lists. An account without blocks costs one more cached object: 8.7 to 10.0 µs for a profile before, 9.7 to 10.3 after. If both sets exceed 1,000, the stored count is
returned with `Mumble-Incomplete: totals`. Omitting it was rejected, because standard clients would show the most followed accounts with no followers.

`getFollows` still lists the follow. It is the follower's own record, which an audit compares with the repository, and correcting `followsCount` would need the list blocks of every followed account.

## Gated replies, and accounts that leave in parts

A gated post with over 100 replies, or with an unknown gate, has no `replyCount`. That also ends the walk of 100 replies for such posts. It is marked `counts`, but unlike a failed partition it does not fail a
read with a minimum revision, or no one could read their own reply there.

Switching a large account's counts at once held a partition for 6.1 s, so the feed now reports that a sweep is in progress. Reusing the flag for unknown accounts was simpler, but it marks lists as lacking records, which they do not.

## Unknown gates

An account that has been inactive since the view learned of it has unknown gates and posts. [Earlier entries](../bugs/deactivation-lifts-threadgates.md) left that open, because hiding replies also hides honest ones.
It now does so, with `Mumble-Incomplete: records`: a marked omission can be noticed, and a refused reply that is shown cannot.
