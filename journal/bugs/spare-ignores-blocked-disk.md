# No spare replaced a member whose disk was blocked

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Every fsync of one follower hung for many times `--dead-member-timeout`. The spare stayed idle, so the group remained one failure away from an outage.

**Cause.** The leader replaced only a member that did not answer, and this one answers.

**Fix.** A member's status has the time for which its append has blocked while the group committed. The leader asks each member that is behind, and counts it as dead once that time exceeds the timeout. The member measures it, so a change of leader does not restart it, and a slow snapshot download does not count.

**Cost.** One status request every 5 s to a member that is behind. A member of an earlier release reports no stall, and is not replaced.

**Tests.** `TestSpareReplacesAMemberWithABlockedDisk`.
