# A restore hid a commit that a reboot had lost

**Found by** simulation seed 2801, and an independent, model-run test of faults.

**Symptom.** A host booted on an old disk while its relay was silent, an account wrote, and the host was restored. The lost commit was neither replayed nor listed.

**Cause.** The restore counted the relay as compared, but compares only its heads. A commit that the history has skipped shows only in the relay's stream.

**Fix.** If an earlier start has left a relay uncompared, the recovery leaves it pending too. The host then reads that relay's whole stream while it serves.

**Cost.** One more read of that stream.

**Tests.** `TestRestoreKeepsTheComparisonThatARebootHasLeftPending`.
