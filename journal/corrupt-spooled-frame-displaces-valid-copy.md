# A corrupt spooled frame displaces another relay's copy

**Found by** an independent, model-run test of the fixes of backlogs.

**Symptom.** One of two relays served altered frames of an expiring backlog. The view rejected them, but fetched from the host 24 to 41 times.

**Cause** (from the code). `copyFrames` checks only the envelope. `hasLocalCopy` then makes the other relay's copier skip the frame,
and verification fails only after that relay has trimmed it.

**Open.** No fix was attempted: the view converges with correct answers, and too little time was left to test a change to ingestion.
A fix must verify frames before it spools them, or spool each relay's copy.

**Test.** `TestKnownIssueCorruptSpooledFrameDisplacesTheOtherRelaysCopy`.
