# Counts include what lists omit

## Found by

A model-run comparison of the manual with its promise that each count of a converged view is the length of its list.

## How it shows

1. A like, reply or follow that a labeler has redacted stays in counts.
2. `replyCount` includes refused replies beyond the newest 100.
3. While a large account is hidden or repaired in parts, its entries leave or enter counts part by part. That view has not converged,
   and reports no revision of the account, but the count is still that of no state.

## Cause

A count is one stored sum. Labels differ by request, and gates depend on three repositories, so both apply on read, to lists.

## The first failed attempt

For 1 and 2, a read walked the whole list and subtracted what it hides. Both tests then passed. Times are from a busy shared machine,
with the tests' in-memory partition.

| Read | Stored count | Whole list |
|---|---|---|
| 30 posts with 100 likes each and a redacting labeler, cached, 3 runs | 71 to 264 µs | 245 to 335 µs |
| A gated post with 2,000 replies, cached, 3 runs | 79 to 143 µs | 283 to 297 µs |
| A feed with one gated post of 30,000 replies, 4 reads | 92 ms, then 1 ms; count wrong | 503 after 10 s, each time |

Anyone could so disable every feed that shows a post, which is worse than a high count, and a profile with 8 million followers could not
be read at all. The change was undone.

## The second failed attempt

The walk was bounded: a whole list of up to 1,000 items, 5,000 such items in a response, and otherwise the newest 100. It ran only for a restricting
gate, or if a redacting labeler of the request had issued a takedown. Both tests passed. An independent, model-run test of the fixes of views then
found four regressions on separate processes, with one takedown label of a default labeler:

| Read | Without the walk | With it |
|---|---|---|
| A cached page of 50 posts with 100 likes, reposts and replies each | 116 µs of CPU | 1,320 and 1,478 µs |
| A cached feed after two deleted replies, with another partition down | 200 | 503 for the whole outage |
| A cached post with `Mumble-Min-Rev`, with another partition down | A response | A panic, and a closed connection |
| A post with 201 visible and 300 redacted replies | Always 501 | 201, and 501 without `Mumble-Incomplete` with a partition down |

A paused partition also delayed a cached feed by 5 s, and then failed it. The panic could be fixed, but the CPU time and the dependence on every
partition come from walking lists on each read, and a default labeler usually has a takedown. That is worse than a high count, so this change was undone too.

## Rejected

| Option | Why not |
|---|---|
| Counts per labeler in the indexers | A request can combine any labelers, so their overlaps would need counts too. Indexers follow no labeler. |
| Omit a count that may be wrong | With a default labeler, that is every count. |
| Switch a large account's counts at once (3) | One command of unbounded size; see [view-large-changes.md](../decisions/view-large-changes.md). Tried by lifting the budget in a test: the count was right, but 500,000 records held all commits of the partition for 6.1 s. |

## Tests

`TestKnownIssueCountIncludesARedactedLike`, `TestKnownIssueCountIncludesARefusedReplyBeyondTheNewestHundred`,
`TestKnownIssueHiddenAccountLeavesCountsInParts`.
`TestTakedownLabelKeepsCachedCountsAvailableWithAFailedPartition` fails with the second attempt.

A later change [addressed all three](../decisions/exact-counts.md), and replaced those tests.
