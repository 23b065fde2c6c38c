# A former directory passed barriers after a restore

**Found by** an independent, model-run test of faults.

**Symptom.** A directory that could not reach its archive was restored elsewhere. For 54 s, views took barriers from the former members, and showed commits signed after a move.

**Cause.** Only the archive told a directory of its successor, and clients keep using the members that they remember.

**Fix.** A member that has not read its record within a lease asks its own public URL before each linearizable read, on a new connection. It stops if that has a later incarnation.

**Cost.** None while the archive responds. In an outage, reads share at most 50 such requests a second, and so take up to 20 ms and a connection longer. They get 503 if the public URL is down too.

**Tests.** `TestFormerGroupPassesNoBarrierAfterARestore`.
