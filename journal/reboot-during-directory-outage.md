# A host that rebooted during a directory outage answered nothing

**Found by** an independent, model-run test of operator procedures.

**Symptom.** The host waited without limit for a relay to verify a post, which the relay could not do without the directory.

**Cause.** It waited for a relay's pending events even if its own disk had them all.

**Fix.** Pending events matter only if the relay's cursor is beyond the disk.

**Test.** `TestRebootedHostDoesNotWaitForEventsThatItHas`.
