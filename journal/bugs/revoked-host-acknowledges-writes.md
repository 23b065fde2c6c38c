# A host acknowledged writes with a key that a recovery had revoked

**Found by** an independent, model-run test of the clients.

**Symptom.** After the first operation of a recovery to a standard host, the old host accepted commits until its next poll. No view accepts them.

**Cause.** That operation replaces only the key. The directory's delay, the host's check of an updated identity, and its reading of the relays' copies all compared only the host.

**Fix.** The directory also delays a new signing key, unless the lowest rotation key has signed it and those keys stay. That is a host's own rotation, during which it refuses writes anyway. The host also compares the key.
In a relay's copy it takes only the marker of an interim key as a departure, because a copy can end at an earlier key of its own.

**Cost.** Such an operation is acknowledged 500 ms later, which includes the last one of a recovery to a Mumble host. The host compares keys only in the first write after an update.

**Tests.** `TestOldHostRefusesWritesOnceTheDirectoryHasAcknowledgedARevocationOfItsKey`, `TestHostWithoutTheDirectoryLearnsOfAnInterimKeyFromItsRelay`.
