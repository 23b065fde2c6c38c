# A restore around a key rotation locked the account

**Found by** an independent, model-run test of recorded histories.

**Symptom.** A restore lost a rotation that no relay had. Writes gave `AccountMigrated`, and no documented remedy ended that.

**Cause.** The identity named this host with a key that it lacked, which counted as a move. Only a hand-made operation could undo that.

**Fix.** If the identity names this host, and the host has a rotation key, `activateAccount` publishes a new signing key.

A rotation while the account was deactivated gave a false `RepoBehind`, because its head was in no event. Relays now keep an
encrypted export of an inactive account, which has that head. If the host is lost before that copy, the refusal remains.

**Tests.** `TestActivationReplacesASigningKeyThatTheHostHasLost`, `TestRestoreAfterARotationWhileDeactivatedLacksNothing`.
