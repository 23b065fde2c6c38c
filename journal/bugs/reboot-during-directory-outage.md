# A host that rebooted during a directory outage answered nothing

**Found by** an independent, model-run test of operator procedures.

**Symptom.** The host waited without limit for a relay to verify a post, which the relay could not do without the directory.

**Cause.** It waited for a relay's pending events even if its own disk had them all.

**Fix.** Pending events matter only if the relay's cursor is beyond the disk.

**Second fix.** A relay that had fetched over 4,096 records paused its request until the directory answered, and the host waited for that request to end.
While the directory is silent and a host waits, the relay now reads the rest first, and so can report its highest revision.

**Cost.** One more barrier for each 4,096 records that a relay fetches, and up to 16 MiB more of commits for each request during such an outage.

**Tests.** `TestRebootedHostDoesNotWaitForTheDirectoryBehindALargeRepair`, `TestRebootedHostDoesNotWaitForEventsThatItHas`.
