# An old disk answered before it had applied an archived operation

**Found by** an independent, model-run test of durability.

**Symptom.** A directory's disk was copied during an upload. After a boot on it, up to 800 of 800 first answers had a replaced DID document.

**Cause.** The state became current before the prepared commands were released. Only the leader's `Lead` function waited for that.

**Fix.** The check of an unproven start releases the archived commands itself, before the state is current. A member that becomes current during a vote waits for its log again.

**Cost.** None outside that start.

**Tests.** `TestOldDiskIsCurrentOnlyWithItsArchivedCommands`.
