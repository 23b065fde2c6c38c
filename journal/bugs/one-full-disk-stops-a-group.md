# One member's full disk stopped the writes of its group

**Found by** a model-run review of the documented limits.

**Symptom.** A group of three answered 507 while one member was full, although a majority had space.

**Cause.** Going on would have ended that member, because it could not refuse an entry.

**Fix.** It now drops such entries, as a network could. It is not ready while it is behind, and a host or directory passes its reads to the leader. A full leader hands over, and a spare replaces a member that stays out. See [the decision](../decisions/full-disks.md).

**Cost.** The group has no redundancy until that member has space and has caught up.

**Tests.** `TestFollowerWithAFullDiskDropsOutAndCatchesUp`, `TestLeaderWithAFullDiskHandsOver`, `TestFullDiskOfAFollowerRefusesWritesOnlyIfTheGroupNeedsIt`, `TestMemberWithAFullDiskPassesReadsToTheLeader`, `TestSpareReplacesAMemberWithAFullDisk`.
