# A deposed leader denied an uploaded blob

**Found by** independent, model-run tests of hosts and of recorded histories.

**Symptom.** A leader was paused, a blob was uploaded through its successor, and the former leader answered the record with
400 `BlobNotFound`. It would likewise have refused `repo=` with a new handle.

**Cause.** Record writes skip the read barrier, because their command proves that the leader is current. A rejection before the
command proved nothing.

**Fix.** After any rejection of a record write, the member passes a barrier. If another term has begun, the request runs again on
the new leader. Otherwise the state that it read was current.

**Cost.** One barrier per rejected write in a group. Accepted writes are unaffected.

A member that still runs e71e2c6 during an upgrade has the bug, which explains one later `BlobNotFound` through such a paused member.
The same script gets it from that release in 10 of 10 trials, and never from this one.

**Test.** `TestLeaderWithoutAMajorityRejectsNoWrite`.
