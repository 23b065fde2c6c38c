# Reads while a partition is down or slow

## Problem

`TestPromisesHoldUnderFaults` once saw a 200 `getPostThread` without a reply that its minimum revision covered. df0c073 had let a read
omit what a failed partition contributes, and mark that with `Mumble-Incomplete`. A test with one failed partition reproduced it at every
run: the author's account was cached, so the minimum was met, and the thread had no `replies`.

The same test showed three siblings. `getPostThreadV2` returned no replies, no cursor and `moreReplies: 0`, which is what a complete
thread looks like. A later page of either format ended the list. And an account search ignored the failure to resolve a handle.

## Options

| Option | Verdict |
|---|---|
| Refuse only if a minimum revision names the failed partition | Not enough. A list or a count is omitted whole, so it also lacks the writes of the healthy partitions. |
| Serve the healthy partitions' replies | A cursor would skip the others for good. |
| Keep omitting `replies` for clients without a minimum | A standard client shows an empty thread, and a proxy can remove the header. |
| Lists are whole or refused. Counts, which the lexicons make optional, are omitted unless the read has a minimum revision or position. | Chosen |

The price: the Go client always sends a position, so its uncached posts are refused while any partition is down, as in the first release.
A partial cell also outlives the failure by up to 250 ms, during which such a read is still refused.

## A stalled machine is no failed partition

Two tests got 503 on a starved machine. Their logs name the causes:

| Test | Cause | Change |
|---|---|---|
| `TestLargeRelations` | A connected feed was silent for 5 s of wall time, which failed every fill at once. | Silence only makes the node not ready. Fills wait for their own timeout. |
| `TestAddingAnAppUnderLoadFailsNoRead` | The 600 ms without a heartbeat and the 1 s for reconnecting had both expired. | These, and the timeouts of fills and barriers, [exclude pauses](timeouts-and-pauses.md). |

Two tests stop their own process for the length of the timeouts, and failed before. An indexer that is starved for seconds while its
query node runs normally still counts as unavailable; the two cannot be told apart.
