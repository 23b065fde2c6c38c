# An activation undoes the deletion in a late seal

**Found by** an independent, model-run test of the fixes of restores.
A backup is taken during an account's move to the host. The owner completes the move and deletes the account.
After a restore under `--recovery-timeout`, `activateAccount` with the backup's password keeps it active for good.

**Cause.** The backup has `OtherHost`, so the activation records `FieldArrival`, which `CombineSeals` treats as a return after the deletion.

**Fix.** A step of a move outlasts the deletion only if the directory has a later operation that moves the identity to this host, which needs a rotation key.
A `did:web` has no history, so its deletion records whether the account accepted writes. If it did, it stays deleted. A copy stays if it was activated, or its document names this host or is unreachable.

**Cost.** That relay's seals wait for the directory. A return that has not been published at the merge is erased, and must begin again.
The comparison assumes that the directory's clock and the host's differ by less than the time between the deletion and a move.

**Tests.** `TestActivationAfterABackupDuringAMoveDoesNotUndoADeletion`, `TestImportIntoAFormerCopyDoesNotUndoTheDeletionInALateSeal`, `TestMoveAfterTheLostDeletionOfACopyIsKept`.
