# A cached `did:web` document fenced an account on its current host

**Found by** an independent, model-run check of a record against the promises.

**Symptom.** After a move, a web cache returned the former document once. The new host refused writes until `activateAccount`, which revoked
the app passwords.

**Cause.** The periodic check and `refreshIdentity` took any other document for a departure.

**Fix.** An activation stores the host and key that it replaces. For 24 hours, that document does not fence an active account. Each write that
fetches it is still refused.

**Rejected.** Lifting the fence when the document names this host again: after a real move that document is the cached one, and the writes would be lost.

**Cost.** An account that really returns to the same host and key within that time is fenced only once it is deactivated, or the time has passed.
An even earlier document still fences, as does the former one if the account is deactivated, or the host is restored from a backup that precedes the move.

**Test.** `TestCachedDocumentFromBeforeAnArrivalDoesNotFence`.
