# A delayed import replaces an active repository at the reference PDS

**Found by** a model-run reading of the code, and reproduced by sending a move's first import again after that move.

**Symptom.** The host answered 200, and lost a post from before the move and one from after it.

**Cause.** Its `importRepo` checks neither the account's status nor the revision.

**No fix exists in the client.** The method has no precondition, and its access token cannot be revoked. The host checks that token before it
reads the body, so a wait for its expiry would not exclude a stalled upload. A client also cannot see that a proxy has repeated a request.

**Test.** `TestKnownIssueDelayedImportAtAStandardHostUndoesLaterWrites`.
