# A view that missed a move guessed which writes it had lost

**Found by** independent, model-run tests of [minimum-revision-of-a-lost-write.md](minimum-revision-of-a-lost-write.md) and
[deleted-record-counts-as-lost.md](deleted-record-counts-as-lost.md).

**Symptom.** While a view was down, an account deleted a post, took a backup, posted again and moved from that backup. The minimum revision of the
first post then gave 412 for good, and that of the lost post gave 200.

**Cause.** The view inferred losses from the records. Only the new host knew which head it had imported.

**Fix.** When a host signs an imported head, it stores both revisions, and `getHeads` reports them as `lastImport`. Every revision between them is lost,
also in a rebuilt view. The report has the start of the epoch that the account left. If the view's head is from that epoch, nothing else is lost.
Otherwise the inference still applies too, so a complete move cannot hide the loss in an earlier one. The case above now gives 200 and 412.

**Open, with no possible fix.** A standard host, or one that imported under an earlier release, keeps no trace of the imported head. It serves the same
bytes after "post, backup, move" as after "post, backup, lost post, move", and after "post, delete, backup, move" as after "backup, post, move".
Refusing every revision that the view has not seen would fail the last writes before most complete moves.

**Open, after a failed attempt.** The report covers one move, is in no seal, and has no start of an epoch for a `did:web`. Without a report or a signed link that
covers them, a view was made to refuse all revisions between its head and the new one. On separate processes, with two moves while the view and its relay were down,
a lost post's revision then gave 412 instead of 200. But so did the last acknowledged post before two complete moves, and a lost range is never cleared. The change was undone.
A chain of reports from host to host was not tried: it extends the protocol, and ends at a host that is gone.

**Cost.** One row for each imported account, and one point read for each active account in `getHeads`. No format changes.

**Tests.** `TestDeletionBeforeACompleteMoveToAMumbleHostLosesNoRevision`, `TestWriteAfterTheBackupIsLostAlthoughTheViewNeverReceivedIt`,
`TestCompleteMoveDoesNotHideTheLossInAnEarlierMove`. `TestKnownIssueMinRevOfALostWriteThatTheViewNeverReceivedIsMet` and
`TestKnownIssueDeletionBeforeACompleteMoveCountsAsALoss` have no report, and show what remains.
