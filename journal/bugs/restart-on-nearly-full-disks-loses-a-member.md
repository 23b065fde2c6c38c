# A restart on nearly full disks lost a member

**Found by** an independent, model-run test of [the floors of a full disk](../decisions/full-disks.md).

**Symptom.** Three members had stores of 500 MB, and 310 MB available where 256 MB count as full. A follower was down for a minute, during 3 MB of writes and one flush. It then needed a snapshot, had no room for it, and stayed out of the group. With 2ed7ce04 it caught up from the log.

**Cause.** Below 5/4 of the floor, a leader kept no log at all for an absent member. Members usually have equal disks, so that is just when a second copy of the store does not fit.

**Fix.** The leader keeps an eighth of the floor for an absent member, until only half of the floor is available.

**Cost.** While a member is absent, its group can refuse growth up to 128 MiB earlier. A member that misses more than that still needs room for a snapshot, or an empty data directory.

**Test.** `TestBrieflyAbsentMemberNeedsNoSnapshotOnNearlyFullDisks`.
