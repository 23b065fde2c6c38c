# A removed member's log kept a group from electing a leader

**Found by** an independent, model-run test of replication and the operator's tools, as a lead that was then reproduced on real processes.

**Symptom.** A majority of the disks was lost, the survivor had missed a removal, and the removed member still ran. The empty members reported
"catching up" for good.

**Cause.** A member with an old or empty disk votes only for a log as long as the longest that it has polled. That one belonged to a member that cannot lead.

**Fix.** If every voter has answered, and the member suspects a rollback of the group, only voters set its vote floor. The role then recovers from
other services' copies, and the removed member exits.

**Rejected.** Always ignoring non-voters. Just after a removal from three members, the removed one can have the only other copy of an acknowledged entry,
and no recovery would follow its loss.

**Cost.** Writes that only a non-voter has are lost, like others that the survivor missed.

**Not changed.** If the removed member is gone, the group waits for it, and `/readyz` names it. No remaining disk records the removal, so it cannot be told from
a voter that is cut off and holds acknowledged writes. `TestLostMajorityWaitsForAVoterWithAcknowledgedWrites` builds that second history, with the same
disks and flags; any rule that ends the wait loses its write. An empty node at its URL ended the wait on real processes.

**Test.** `TestRemovedMemberDoesNotBlockTheRecoveryOfALostMajority`. `TestKnownIssueLostMajorityWaitsForARemovedMember` shows the wait.
