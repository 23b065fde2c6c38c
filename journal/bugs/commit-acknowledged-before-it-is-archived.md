# A host lost commits that it had acknowledged before the archive had them

**Found by** an independent, model-run test of hosts under losses of disks, old disks, pauses and outages of the archive.

**Symptom.** Seven faults lost an acknowledged commit, or answered without it:

- The disk was lost during an outage of the archive and the relay. The commit's age did not matter.
- The host booted on a copy of its disk while its relay was paused. It answered without the commit, and lost it at the account's next write.
- A majority started on old disks, and a write that had never been acknowledged displaced one that had.
- A former host that reached nobody acknowledged commits for any time after a restore.
- A restore missed the last commits of a paused host.
- A restore made a view drop a commit that only that view had.

**Cause.** By default a commit reached the archive up to a second after its acknowledgement, or only after an outage. Each recovery then depended on which other service had a copy, and answered in time.

**Fix.** `--archive-commits sync` is the default wherever there is an archive. See [the decision](../decisions/acknowledged-means-archived.md), which has the costs.

**Tests.** `TestSynchronousCommitIsAcknowledgedOnlyOnceArchived`, `TestMachineLoss`, and the simulation, which allows no loss in that mode.
