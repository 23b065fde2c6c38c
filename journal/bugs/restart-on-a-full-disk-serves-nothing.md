# A view or relay that restarted on a full disk answered no read

**Found by** an independent, model-run test of the limits.

**Symptom.** With a backlog, it stayed unready until there was space.

**Cause.** It waited for its engine to catch up, which stores nothing on a full disk.

**Fix.** A node whose disk is known to be current serves what it served before the restart. A disk that may be old still waits. See [the decision](../decisions/full-disks.md).

**Cost.** None.

**Tests.** `TestViewRestartsOnAFullDiskWithABacklog`, `TestRelayRestartsOnAFullDiskWithABacklog`.
