# A lagging mirror reported no staleness

**Found by** an independent, model-run test of replication and the operator's tools, as a lead that was then reproduced on real processes.

**Symptom.** Behind a slow link, a mirror had 42 of its relay's 104 events, and `mumble status` showed it as ready.

**Cause.** It compared itself with the relay only when it connected.

**Fix.** Every second it reads the relay's position, and exports the time that it takes to reach it as `sync_staleness_seconds`.
A relay's copy of the directory needed no change: an idle relay that was cut off from the directory was reported as stale.

**Cost.** One handshake a second for each mirror.

**Test.** `TestMirrorReportsHowFarItIsBehindItsRelay`.
