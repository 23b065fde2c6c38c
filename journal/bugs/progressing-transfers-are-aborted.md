# A full pool aborted progressing transfers and kept stalled ones

**Found by** an independent, model-run test of the fix in [stalled-clients-displace-a-slow-one.md](stalled-clients-displace-a-slow-one.md), which caused it.

**Symptom.** A host aborted 17 of 56 progressing request bodies, and none of 28 that had stalled for 20 s.

**Cause.** Once protected transfers held over half of a `StallPool`, it aborted one of them without looking at the others.

**Fix.** It first aborts an unprotected transfer that has not progressed for a second, and for longer than any protected one.

**Cost.** In a full pool, a new transfer that pauses for a second can lose its memory to slow ones.

**Test.** `TestStallPoolAbortsStalledTransfersBeforeProgressingOnes`.
