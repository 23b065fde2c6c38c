# A repeated key rotation superseded a silent relay's commits

**Found by** an independent, model-run test of the fixes of hosts.

**Symptom.** A host returned to its former machine while its relay was down. An account that had rotated its key lost its later posts and password.

**Cause.** The host repeated the rotation at once, with a new head and seal, because no relay had shown that its disk was old.

**Fix.** A derived key that only the directory has now fails an incomplete disk check, so the rotation waits for the comparison.

**Cost.** That account refuses writes until every relay has responded, and the host runs as after `--recovery-timeout` meanwhile.

**Test.** `TestHostOnItsFormerMachineDefersALostRotation`.
