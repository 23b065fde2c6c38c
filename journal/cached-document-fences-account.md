# A cached `did:web` document fenced an account on its current host

**Found by** an independent, model-run check of a record against the promises.

**Symptom.** After a move, a web cache returned the former document once. The new host refused writes until `activateAccount`, which revoked
the app passwords.

**Cause.** The periodic check and `refreshIdentity` took any other document for a departure.

**Failed.** For 24 hours after an activation, the replaced document did not fence an active account. An independent, model-run test of the fixes
of restores showed a silent loss: the owner really published that document again, wrote on the former host, and moved back. The new host had recorded no
departure, so it continued from its old head. That change is reverted.

**Rejected.** Lifting the fence when the document names this host again: after a real move that document is the cached one, and the writes would be lost.

**Open.** The host reads the same documents in both histories. Asking the former host for its revision could distinguish them, and was not tried.

**Tests.** `TestReturnToTheFormerDocumentFences`, `TestCachedDocumentFromBeforeADepartureLiftsNoFence`.
`TestKnownIssueCachedDocumentFencesAnAccount` is expected to fail.
