# A command's first write went to a stopped or paused member

**Found by:** an independent, model-run test of the fixes of transport and access.

**Symptom:** With the member at the public URL stopped behind its proxy, `account login` and `account rotate-key` failed on every run. With it paused,
they waited for their timeouts.

**Cause:** Each process starts at the public URL. A write cannot be repeated elsewhere, and the process ended before it could use what the failure had
shown.

**Fix:** Before a write goes to a member that has not responded in the last 10 s, and if there is another member, the client checks that member's
health.

**Cost:** One round trip before the first write after a silence, or a second if the member is paused.

**Test:** `TestFirstWriteOfAProcessAvoidsAStoppedOrPausedMember`. The mock member of `TestFailover` now answers health checks.
