# A restore around a key rotation locked the account

**Found by** an independent, model-run test of recorded histories.

**Symptom.** A restore lost a rotation that no relay had. Writes gave `AccountMigrated`, and no documented remedy ended that.

**Cause.** The identity named this host with a key that it lacked, which counted as a move. Only a hand-made operation could undo that.

**Fix.** If the identity names this host, and the host has a rotation key, `activateAccount` publishes a new signing key.

A rotation while the account was deactivated gave a false `RepoBehind`, because its head was in no event. Relays now keep an
encrypted export of an inactive account, which has that head. If the host is lost before that copy, the refusal remains.

**Second fix.** The account still refused writes until that call, and exported a head that its former key had signed. A rotation now derives its
key from the previous one and the host's secret, so a restored host repeats up to 32 lost rotations. Whoever has that secret could already
read the new key in its seal.

**Rejected.** Publishing another key unasked would override an owner who has named a key of their own.

**Third fix.** A host that starts without a relay still fences the account, since a new head would supersede that relay's commits, and nothing
reconsidered that fence. The command that sets it now stores a mark. Once every relay has been compared, also after another reboot, the host repeats the
rotation, unless the account has signed a move, imported or lost commits. The comparisons took such a fence for a move, and so
ignored the relay's export and its proof of missing commits. They no longer do for a marked account.

**Open.** A random key of an earlier release has no copy, so no fix can recover it. The identity is the same as if the owner had named a key of their
own, so the host may not replace it unasked. `TestKnownIssueRestoreLosesARandomSigningKey` is expected to fail.

**Tests.** `TestRestoreDerivesASigningKeyThatNoSealHas`, `TestActivationReplacesASigningKeyThatTheHostHasLost`, `TestRestoreAfterARotationWhileDeactivatedLacksNothing`,
`TestLateSealEndsTheFenceOfALostRotation`, `TestLostRotationIsRepeatedOnlyAfterALateRelaysCommits`.
