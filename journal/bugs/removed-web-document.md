# A did:web without a document stayed visible

**Found by** an independent, model-run test of identities.

**Symptom.** An owner removed `did.json`, which is how a `did:web` is deactivated, and deleted a post. Running views showed the post for
good, while a new view had no such account.

**Cause.** A 404 counted as an outage, which keeps the last identity and refuses every new commit.

**Fix.** After 404 or 410 in three consecutive periodic checks, the identity has no key and no host, so the account is erased like a
tombstoned one. A document that returns starts an epoch, and the account is fetched again.

**Rejected.** Acting on the first 404, or on a missing DNS name: a deployment of the web site, or a broken resolver, would erase accounts.
Only hiding the account would keep its records for good, because no host could then report its deletion.

**Limits.** For the first 60 to 90 s, and for as long as a document is merely unavailable, the last verified state is shown.

**Cost.** A web server that answers 404 by mistake for that long causes a deletion in the streams, and a download afterwards.

**Test.** `TestWebAccountWhoseDocumentIsRemovedIsErasedUntilThatReturns`.
