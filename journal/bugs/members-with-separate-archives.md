# Members with separate archives formed a group that failed at its first failover

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Each member of a new host had a `file://` directory of its own. The group was ready, and passed `mumble status`. After a failover, every write got 503.

**Cause.** A member checks for the service's record when it starts. These had started before the leader registered the service, and later took the missing record for an outage.

**Fix.** A member that started unregistered exits with the cause if its archive answers three times that it lacks the record, and has never returned it. One that has read the record keeps serving reads after a loss of the archive.

**Cost.** An existing group that is given such archives stops, instead of failing at its next failover or restart.

**Test.** `TestMemberWithAnArchiveOfItsOwnStops`.
