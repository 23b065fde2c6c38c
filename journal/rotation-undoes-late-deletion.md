# A key rotation undid the deletion in a late relay's seal

**Found by** an independent, model-run test of the fixes of restores.

**Symptom.** After a restore, one `rotateSigningKey` with a replaced password permanently undid the account's deletion and its password change.

**Cause.** The merge took any change of keys, imports or moves for a return to an erased former copy.

**Fix.** Only an import, a published move or an activation of an account that is on another host counts as a return.

**Open.** An import into such a copy needs only the backup's password. Deleting the copy could erase the key that a move in progress publishes, so that was not tried.
`TestKnownIssueImportIntoAFormerCopyUndoesTheDeletionInALateSeal` is expected to fail.

**Test.** `TestKeyRotationDoesNotUndoTheDeletionInALateSeal`.
