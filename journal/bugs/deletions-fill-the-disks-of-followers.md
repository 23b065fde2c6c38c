# Deletions ended the followers of a host

**Found by** an independent, model-run test of the limits.

**Symptom.** The followers had fuller disks than the leader. One client deleted records, both followers exited, and the group served nothing.

**Cause.** Members announced only whether their disk was full, so the leader admitted deletions by its own disk. A follower wrote whatever it received.

**Fix.** A full member announces its available bytes, and the leader admits by the fullest one that it needs. A follower refuses entries that it has no room for. See [the decision](../decisions/full-disks.md).

**Cost.** Up to four announcements a second while a disk is full. Deletions are then limited to a quarter of the headroom in each 250 ms.

**Tests.** `TestWritesStopAtTheFloorOfTheFollowerThatTheLeaderNeeds`.
