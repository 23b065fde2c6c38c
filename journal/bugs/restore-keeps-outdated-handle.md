# A restore left an account with `handle.invalid`

**Found by** an independent, model-run check of a record of requests.

**Symptom.** A host was lost after a change of a handle, before a relay had the seal. The directory named the new handle, the restored
host the old one, and neither resolved.

**Cause.** A host completes only the handle changes that its state records as requested.

**Fix.** While it recovers, it also takes the published handle of an updated identity, if `updateHandle` would accept it.

**Rejected.** Publishing the stored handle again would undo an acknowledged change.

**Mistake.** The first fix visited each account once, and so missed a handle that a later one released. A model-run test showed that.
The second missed accounts that had exchanged their handles. One account of each such cycle now releases its handle first.
It also saved the directory's cursor before the adoptions, so a restore that was killed between them skipped the rest, as a further
model-run test showed. A recovery no longer saves the cursor.

**Left.** A signing key that no seal has is gone. That account is fenced until its owner activates it, as before. The host cannot replace
the key by itself, because an owner who has begun a move also publishes a key that the host lacks.
A [later fix](restore-around-key-rotation.md) derives most such keys.

**Cost.** One more resolution for each updated identity in a recovery.

**Tests.** `TestRestoredHostTakesAHandleThatOnlyTheDirectoryHas`, `TestRestoredHostTakesPublishedHandlesThatOtherAccountsHaveReleased`,
`TestRestoredHostTakesPublishedHandlesThatAccountsHaveExchanged`, `TestInterruptedRecoveryStillTakesAPublishedHandle`.
