# A rebooted majority waited for a lost member without end

**Found by** an independent, model-run review of the documented limits.

**Symptom.** With one member of three lost, a power loss of another stopped the group until the operator passed `--trust-disk`.

**Cause.** Only the third member could show that the rebooted disk had every acknowledged write. The archive shows that too, now that it has them all.

**Fix.** A directory, or a host that waits for its archive, gives up the voters that have been silent for `--dead-member-timeout`. That takes a majority of disks that are not known to be old,
one of them with the archive's end. The start then assumes a loss, as [every unproven one](../decisions/one-history.md) does.

**Rejected.** Starting at once would let the rollback of one disk lose a sign-in that a slower member still has. A restore would sign everybody out.

**Cost.** If the rebooted disk is an old copy after all, what the archive lacks is lost, as on a single node.

**Test.** `TestRebootedMajorityGivesUpASilentMemberOnlyIfTheArchiveHasEverything`.
