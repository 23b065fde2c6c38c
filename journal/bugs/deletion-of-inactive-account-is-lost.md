# The deletion of an inactive account was lost

**Found by** an independent, model-run test of identities.

**Symptom.** A standard host deleted a deactivated account, and failed for 8 s after its event. Relays and views kept the status and
the records for good.

**Cause.** The check that an event asks for ended after five attempts, because the audit should cover it. But the audit ignored
inactive accounts that a sweep omits.

**Fix.** An announced deletion of stored content is checked until the host answers. An inactive account that a sweep omits is checked once.

**Rejected.** A check after every sweep: some hosts list no inactive account.

**Cost.** One request for each such account after each start.

**Tests.** `TestAnnouncedDeletionIsCheckedUntilItsHostAnswers`, `TestDeletionOfAnInactiveAccountIsFoundByASweep`.
