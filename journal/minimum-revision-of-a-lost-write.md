# A minimum revision of a lost write was met

Found by an earlier entry of this journal, and reproduced by an independent, model-run test.

## Symptom

An account posted, lost its host, and moved from an older backup. A read with the revision of that post got 200 without it.

## Cause

A request names no epoch, and the first revision of the new host was higher.

## Fix

If the first head of an epoch arrives as a snapshot that deletes, replaces or restores a record, the account keeps a range of lost
revisions: its last one, and all since the creation of a record that is gone. A minimum revision in that range gets `NotYet`.

## Alternatives and limits

A view that never received the lost write has no evidence of it, and still compares the revision by number. No general fix exists
without an epoch in the request.

## Cost

Format 4 of the indexer, and 16 bytes for such an account. A view that missed an intended deletion just before a change of epoch
cannot tell it from a loss, and refuses those older revisions too.

## Tests

`TestSnapshotThatUndoesWritesOfAFormerEpochLosesTheirRevisions`, `TestMinRevOfALostWriteIsNotMet`.

`TestKnownIssueMinRevOfALostWriteThatTheViewNeverReceivedIsMet` shows what remains.
