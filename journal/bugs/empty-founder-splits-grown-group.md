# The first member of a grown group formed a second group on an empty disk

**Found by** an independent, model-run test of the fixes of replication.

**Symptom.** The member's flags still named only itself. It became ready beside the running majority, and a directory denied registered identities.

**Cause.** The membership in the witness directory, and connections from unknown members, counted only if their group ID was that of the disk. An empty disk,
or one from a standalone node, has none.

**Fix.** Before it forms a group of one, such a member polls the voters in its witness directory, and waits 1.5 s for connections from members of any group.
An empty one then rejoins. One with standalone data exits. A restore and `--trust-disk` still form a new group at once.

**Cost.** The first start of a group of one takes 1.5 s longer. Indexers were at first exempt, and so still formed a second group. They now wait too.
A node without `--member` is not affected.

**What remains.** After a reboot, with the others down, the member has the disk, flags and network of a first start, so no rule
can stop it that lets a group of one start. See [old-disk-of-sole-voter.md](old-disk-of-sole-voter.md)
and `TestKnownIssueEmptyFirstMemberFormsASecondGroupWhileTheOthersAreDown`.

**Tests.** `TestEmptyFirstMemberOfARecomputableGroupRejoinsIt`, `TestEmptyFirstMemberRejoinsItsGrownGroup`, `TestEmptyFirstMemberWaitsForTheMembersThatItsMachineKnows`.
