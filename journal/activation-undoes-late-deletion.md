# An activation undoes the deletion in a late seal

**Found by** an independent, model-run test of the fixes of restores.
A backup is taken during an account's move to the host. The owner completes the move and deletes the account.
After a restore under `--recovery-timeout`, `activateAccount` with the backup's password keeps it active for good.

**Cause.** The backup has `OtherHost`, so the activation records `FieldArrival`, which `CombineSeals` treats as a return after the deletion.

**Open.** No fix was attempted.

**Test.** `TestKnownIssueActivationAfterABackupDuringAMoveUndoesADeletion`.
