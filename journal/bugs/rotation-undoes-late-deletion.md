# A key rotation undid the deletion in a late relay's seal

**Found by** an independent, model-run test of the fixes of restores.

**Symptom.** After a restore, one `rotateSigningKey` with a replaced password permanently undid the account's deletion and its password change.

**Cause.** The merge took any change of keys, imports or moves for a return to an erased former copy.

**Fix.** Only an import, a published move or an activation of an account that is on another host counts as a return.

**Left.** An import into such a copy needed only the backup's password, until [a later fix](activation-undoes-late-deletion.md).

**Test.** `TestKeyRotationDoesNotUndoTheDeletionInALateSeal`.
