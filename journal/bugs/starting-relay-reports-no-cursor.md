# A starting relay reported no cursor for its hosts

**Found by** an independent, model-run test of the fixes of replication.

**Symptom.** `getHostStatus` gave `seq` 0 just after a relay's start, and for as long as the directory was down. A host on an empty disk then started as new,
and one on its former machine served without an acknowledged post.

**Cause.** A source loaded its stored cursor only when it began to run, after the engine's first barrier.

**Fix.** `SetHost` loads the cursor before the source is visible. A 503 would not suffice, because a single host starts if its relays do not answer.

**Cost.** One read of the store per call. Relays of earlier releases still give the wrong answer until they are upgraded.

**Test.** `TestRelayThatWaitsForTheDirectoryReportsItsStoredCursor`.
