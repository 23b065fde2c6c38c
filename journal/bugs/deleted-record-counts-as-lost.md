# The revision of a deleted record counted as lost

**Found by** an independent, model-run check of a record of requests. It was a regression of
[minimum-revision-of-a-lost-write.md](minimum-revision-of-a-lost-write.md).

**Symptom.** An account deleted its newest post and rotated its key while a view was down. That post's minimum revision then always
gave `NotYet`. After two such events, so did every revision between them.

**Cause.** The former key had signed the deletion, so the view took a snapshot, and a snapshot without the newest record looks like
a move from an old backup. An account also had only one range of lost revisions, which each loss extended.

**Fix.** The view already fetched those commits. If their `prev` links lead from the new head, which the current key has signed, to
the view's head, no revision is lost. An account keeps up to 32 separate ranges; beyond that the oldest are joined, which can only refuse.

**Rejected.** Trusting every new epoch on the same host: an account can be recreated there from a backup.

**Limits.** Without such links the snapshot still decides: after a move, on a standard host, after a rotation while the account was
inactive, or beyond 2,000 commits. The result is then a refusal, never an older state. After a move, no host has the commits in between, and
the snapshot is the same as that of an older backup. Trusting it would show a lost write as present.
`TestKnownIssueDeletionBeforeACompleteMoveCountsAsALoss` shows the refusal, which a further independent, model-run test also found.

A [report from the new host](view-guesses-what-a-move-lost.md) has since settled most moves.

**Cost.** See the other entry.

**Tests.** `TestDeletionBeforeAKeyRotationLosesNoRevision`, `TestRevisionBetweenTwoLossesIsNotLost`.
