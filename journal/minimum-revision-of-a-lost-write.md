# A minimum revision of a lost write was met

Found by an earlier entry of this journal, and reproduced by an independent, model-run test.

## Symptom

An account posted, lost its host, and moved from an older backup. A read with the revision of that post got 200 without it.

## Cause

A request names no epoch, and the first revision of the new host was higher.

## Fix

If the first head of an epoch arrives as a snapshot, the view checks whether it undoes the end of the stored history. If the
newest records are gone, the revisions since their creation are lost. If it changes another stored record, the last revision is
lost, unless that created a record which is kept. A minimum revision in that range gets `NotYet`.

## Alternatives and limits

The first version took any deletion or update in the snapshot for a loss. An independent, model-run test showed that an edit right
after a complete move then made older revisions fail for good.

A view that never received the lost write has no evidence of it, and still compares the revision by number. So it does for a lost
update or deletion that was not the last write. No general fix exists without an epoch in the request.

## Cost

Format 4 of the indexer, and 16 bytes for such an account. If an account deletes its newest records on purpose before the view has
fetched its new host, the view cannot tell that from a loss, and refuses the revisions that created them.

## Tests

`TestSnapshotThatUndoesWritesOfAFormerEpochLosesTheirRevisions`, `TestMinRevOfALostWriteIsNotMet`.
`TestKnownIssueMinRevOfALostWriteThatTheViewNeverReceivedIsMet` shows what remains.
