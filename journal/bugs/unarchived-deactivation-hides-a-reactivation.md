# A relay that had lost a deactivation published no reactivation

**Found by** reasoning about [what an empty relay has announced](../decisions/announced-accounts.md). It was a known issue.

**Symptom.** A relay published a deactivation, and returned with an empty or old disk that lacked it, as its archive did. The account had been reactivated meanwhile, and subscribers kept hiding it.
The reverse was also true: they kept showing an account that was deactivated again.

**Cause.** The relay published only the differences from a stored or archived status.

**Fix.** The host's stream has the missed event after every cursor from before the loss, however old. So the archive has each host's cursor. A relay whose disk may be old reads each stream once more from its disk's or its archive's cursor,
checks every account with an `#account` there with its host, and publishes that status. The cursor stays on the disk and in the archive until then, so a restart or a second loss repeats the replay.

**Rejected.** Resuming the engine's own subscription at that cursor would republish commits, and would delay the live ones. Archiving before each publication would make a takedown wait for the archive.

**Cost.** After a reboot or a loss, the events of the outage are read twice, and an `#account` can be published twice. A busy relay writes one more object each second.

**Limit.** A host that no longer retains the event cannot show it. A relay with an empty disk and no archive has no cursor. Its subscribers get `OutdatedCursor`.

**Tests.** `TestEmptyRelayPublishesTheReactivationAfterAnUnarchivedDeactivation`, `TestRelayOnAnOldDiskRepeatsAStatusThatItHasStored`.
