# A relay on the disk of an abandoned upgrade undid later changes of a ban

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An upgraded relay banned a host, and was rolled back. 2ed7ce04 then lifted the ban. Started on the upgraded disk again, the relay restored the ban. It would likewise have lifted a new one.

**Cause.** The later version of each setting wins, and 2ed7ce04 writes none, so its change counted as the oldest.

**Fix.** The disk records that the archive has had versions for the host. An archived policy without any is then the later one.

**Cost.** A copy of the archive from before the upgrade overrides such a disk, as it did in 2ed7ce04. A start decodes every archived policy.

**Test.** `TestDiskOfAnAbandonedUpgradeTakesThePolicyThatTheLastReleaseHasArchivedSince`.
