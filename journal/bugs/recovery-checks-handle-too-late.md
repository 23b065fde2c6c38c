# A recovery changed the identity before the new host refused its handle

**Found by** a model's reading of the code, and then shown by the test below.

**Symptom.** `account migrate --from-backup` with a handle under a foreign domain failed after it had revoked the old host. The
account had no host until the command was repeated with another handle.

**Cause.** The command checked only that a handle under the new host's domain was free.

**Fix.** It first checks that the handle is one name under such a domain, or resolves to the DID.

**Left.** `createAccount` needs the changed identity, and has no dry run. A reserved name, a used invite code or a taken email
address still fails afterwards. Nothing is lost, and the same command with another value completes the move.

**Cost.** One resolution of a custom handle. `TestAbortFailsAfterARecoveryHasChangedTheDirectory` relied on the bug, and now uses a reserved name.

**Test.** `TestRecoveryChecksTheHandleBeforeItChangesTheIdentity`.
