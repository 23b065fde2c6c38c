# Views took the revisions that a recovery had kept for lost

**Found by** an independent, model-run test of the clients.

**Symptom.** A new view answered kept revisions with `NotYet` for good: after any recovery to a standard host, after a second recovery from one backup, and after a recovery that continued with a newer backup.
The test of the second case also showed that `account backup` then replaced the last copy of the writes between the two recoveries.

**Cause.** The interim operation named a revision before the copy was final, and nothing could withdraw it. A revision that was named twice counted as another tool's repetition of the entry.

**Fix.** An interim operation that keeps the host names no revision. Where a revision repeats, or the copy precedes an earlier move, the entry also names the operation's `prev` and the time of the epoch that signed the copy.
Views then accept the revision, and drop the moves after that epoch. See [the rule](../decisions/what-a-resumed-recovery-trusts.md).

**What remains.** A view that has already served the account after the earlier recovery keeps that range (`TestKnownIssueViewKeepsALossThatASecondRecoveryHasUndone`). Clearing it up to the kept revision was rejected by reading:
the view stores the union of its ranges, so that could also clear an earlier loss, and meet a lost revision.
A later attempt cleared it only if the mirror has a single move left, and then added the new host's report again. That passed the test, and was not kept: by reading, it still forgets a restore's loss
that the view knows and the newer backup does not, as with a plain export, so a refusal would become a wrong answer. A fix needs the view to store the cause of each range, which changes its format.

An earlier release reads no revision from the longer entry, and so refuses more.

**Cost.** 85 more bytes in those operations.

**Tests.** `TestRecoveryToAStandardHostLosesOnlyTheRevisionsAfterItsBackup`, `TestRefusedRecoveryThatContinuesWithANewerBackupKeepsItsRevisions`, `TestSecondRecoveryFromOneBackupLosesOnlyTheRevisionsAfterIt`,
`TestRecoveryFromANewerBackupWithdrawsTheLossOfAnEarlierOne`, `TestLaterOperationInheritsNeitherACopyEpochNorAnInterimMarker`.
In Chromium: "a return does not replace writes that a second recovery from one backup left behind".
