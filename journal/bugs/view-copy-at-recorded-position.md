# A view's old disk at the archived position showed a deleted post

**Found by** an independent, model-run test of faults.

**Symptom.** A view booted on a copy from an outage of its archive, while the host and the relay were down. Its revision decreased, and a deleted post returned.

**Cause.** A disk that had the recorded position counted as current, although the record can be arbitrarily old.

**Fix.** Without a witness or a recorded shutdown, the accounts are unconfirmed until their host, a digest or a relay's replay confirms them. [One history](../decisions/one-history.md) has the cases that remain.

**Cost.** After a power loss, a view waits for the directory. It answers 503 for the accounts of a host that has just failed, while no relay responds.

**Tests.** `TestDiskAtTheRecordedPositionIsConfirmedOnlyByAReplay`.
