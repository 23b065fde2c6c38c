# Sign-ups ended or blocked a relay or view with a full disk

**Found by** an independent, model-run test of faults, and an independent, model-run test of the limits.

**Symptom.** With another process taking what was freed, the node exited after 15 s. Without one, `/metrics` stopped answering after 28,000 sign-ups.

**Cause.** The copy of the directory had no floor, and its store's write stall held a mutex that a gauge needs. Each write that failed released 4 MiB of the reserve, synced, and lost them to the other process.

**Fix.** The copy stops below 64 MiB, which the node reports as it does an outage of the directory. A failed write gets only its own size from the reserve and claims it at once. If the reserve is empty, it waits. See [the decision](../decisions/full-disks.md).

**Cost.** One check for each page of new operations.

**Tests.** `TestReplicaOnAFullDiskFailsItsBarriersAndResumes`, `TestAnotherProcessGetsLittleOfTheReserve`, `TestLogWriteWaitsForSpaceAndNamesItsFile`.
