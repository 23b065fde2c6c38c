# A delayed upload stopped a service on old disks

**Found by** simulation seed 102623, and an independent, model-run test of faults.

**Symptom.** A group booted on copies that had the archive's last entry. An upload of its former leader then arrived, and every leader exited. A single node had the same bug.

**Cause.** The start compared its disk with the end of the log, but did not keep that end from moving.

**Fix.** A start without a proof creates the next segment before Raft starts. If the upload was first, the start decides again, and restores. A replaced process's final upload stops at that segment.

**Cost.** One request for each member at such a start.

**Tests.** `TestDelayedUploadDoesNotStopAServiceOnOldDisks`, `TestReplacedProcessDoesNotUploadBeyondTheFenceOfACopy`.
