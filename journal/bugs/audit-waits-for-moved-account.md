# The audit of a former host waited for a moved account

**Found by** an independent, model-run test of upgrades and operators' tools.

**Symptom.** For 10 s after a move on a quiet network, `mumble status` called an up-to-date relay or view stale, and exited with status 1.

**Cause.** The former host lists its deactivated copy. That row differs from the stored head, so the audit waited for a stream to deliver it, and reported the wait.
Other damage on that host was found that much later.

**Fix.** A row does not wait if the head in memory belongs to another host. It is still compared after an identity barrier.

**Cost.** None.

**Test.** `TestAuditDoesNotWaitForAnAccountOfAnotherHost`.
