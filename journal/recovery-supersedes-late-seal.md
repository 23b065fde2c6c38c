# A recovery superseded the seal of a relay that returned later

**Found by** an independent, model-run test of the fix for [outdated handles](restore-keeps-outdated-handle.md).

**Symptom.** A host was restored with `--recovery-timeout` while its relay was down. For each account with a new handle, a replaced password
worked again, a takedown was undone and a deletion too, even after the relay's return.

**Cause.** The adoption of a published handle issued a seal of the backup's state, which was later than the relay's.

**Fix.** It issues none. Another restore adopts the handle again.

**Left.** A late seal from before the change of the handle undoes the adoption, until the owner calls `updateHandle`. The fence of an account
whose key the host lacks still issues a seal, with the symptom above.

**Rejected.** A fence without a seal: a late seal from before a move would lift it, and the host would acknowledge writes of an account that
has left. A fix must compare each late seal with the directory before it applies, and was not tried.

**Tests.** `TestAdoptedHandleDoesNotSupersedeTheSealOfALateRelay`. `TestKnownIssueSealOfALateRelayUndoesAnAdoptedHandle` and
`TestKnownIssueFenceSupersedesTheSealOfALateRelay` are expected to fail.
