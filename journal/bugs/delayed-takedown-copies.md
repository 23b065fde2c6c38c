# A paused indexer member undid a takedown

Found by an independent, model-run test of a view's history.

## Symptom

The leader of a partition paused. The operator reinstated an account and then took it down. On resuming, the member executed its
copy of the reinstatement. Bans and quotas used the same path.

## Cause

A query node hedges and retries calls to the leader, and the updates had no precondition. They are idempotent, but do not commute.

## Fix

The leader keeps a random version for each subject, valid for its session. An update names the version that it replaces and its
own, and runs only if the subject has one of the two. The first call only learns the version. The state machine already rejects
commands of an earlier session, so the versions need not be stored.

## Alternatives and limits

Removing the hedge would have left the retries. One version for the whole partition would make concurrent takedowns invalidate
each other.

## Cost

One more round trip for each update. An upgraded leader refuses the updates of a query node of an earlier release with 503.

## Tests

`TestDelayedCopyOfAnUpdateDoesNotUndoALaterOne`.
