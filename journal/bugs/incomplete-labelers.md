# A ready view lacked labels of a default labeler

Found by an earlier entry of this journal, and reproduced by an independent, model-run test of reads.

## Symptom

Taken-down posts were shown by a ready view after a stall in the first backfill, after `OutdatedCursor`, at `--labeler-bytes`, and
after 500 other values of one subject. A full labeler was complete again after a restart. A superseded key stayed valid for up to
10 minutes.

## Cause

Silence was the only sign of the end of the history. A gap and a full table did not affect readiness, and the latter was not
stored. Takedowns were found by a bounded scan. The DID document was fetched again only after a bad signature.

## Fix

One stored flag says that the table is complete; a gap or the size limit clears it, and readiness requires it of each default
labeler. After a gap the stream is read from its start. After a silence the node subscribes at its cursor plus one: `FutureCursor`
proves that it has the last event. Takedowns are point reads. A key is used for at most 1 s after its document was requested.

## Alternatives and limits

A labeler that never answers `FutureCursor`, against the specification, sends the same bytes when it stalls as when it has no more
labels. No subscriber can tell those apart, so for it silence still counts as the end. The labeler of the first reproduction was
of that kind, and that reproduction still fails. A further attempt made such a labeler wait for a minute of silence too. The reproduction, which
observes 20 s, then passed, but a longer stall is still accepted, and a new node with a healthy labeler of that kind was not ready after 45 s. It was undone.

The first version waited for `FutureCursor` without limit. A second independent, model-run test showed that a labeler which has removed its
newest event then kept every new node unready. That looks like a stall too, so the node now accepts it after a minute of silent subscriptions.
`TestSequenceNumbersWithoutEventsDelayTheEndOfAStreamOnlyForATime` covers it.

## Cost

A node is unready while a default labeler is full or is read again. At most one request for the DID document per second while
labels arrive, and two short subscriptions for each silence before the end is proven.

## Tests

`TestStalledBackfillIsNotComplete`, `TestStreamWithAGapIsReadAgain`, `TestFullTableIsIncompleteAfterARestart`,
`TestTakedownAppliesAfterAnyNumberOfOtherValues`, `TestLabelOfASupersededKeyIsDropped`.

`TestKnownIssueStalledLabelerThatRefusesNoCursorCountsAsComplete` shows what remains.
