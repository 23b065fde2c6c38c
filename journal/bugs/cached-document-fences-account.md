# A cached `did:web` document fenced an account on its current host

**Found by** an independent, model-run check of a record against the promises.

**Symptom.** After a move, a web cache returned the former document once. The new host refused writes until `activateAccount`, which revoked
the app passwords.

**Cause.** The periodic check and `refreshIdentity` took any other document for a departure.

**Failed.** For 24 hours after an activation, the replaced document did not fence an active account. An independent, model-run test of the fixes
of restores showed a silent loss: the owner really published that document again, wrote on the former host, and moved back. The new host had recorded no
departure, so it continued from its old head. That change is reverted.

**Rejected.** Lifting the fence when the document names this host again: after a real move that document is the cached one, and the writes would be lost.

**Fix.** The host reads the same documents in both histories, so it asks the former host. An arrival stores the replaced document's host and key, and the
imported revision. That document still fences. The fence ends when the document names this host and its key again, no third document was read
in between, and the former host reports no later revision.

**Cost.** One row for each `did:web` account, and a request a minute to the former host while it is fenced in this way. Writes resume at the next periodic check.

**Open.** A former host that does not answer may have acknowledged writes, which resuming would lose. The host's input is the same if it has not, so the
fence stays. It also stays if that host has commits that the move gave up, or if an earlier release activated the account and stored no document.

**Also rejected.** Ignoring a response whose `Age` shows that it precedes the arrival. Nothing makes a cache reset that header when it revalidates, so a document that the owner has really
published again could look old for good. The host would then acknowledge writes that views reject, which is worse than refusing them.

**Later fix of the cause.** Most shared caches ignore `no-cache` in a request, but have the query in their key. If a response has a header of such a cache, as `Age` is, every node fetches the document again with a random query, and prefers that result.
This also ends the writes of a former host behind such a cache. It costs a second request for those identities. A query in every request was rejected: `did:web` specifies the URL, and a server that refuses a query would cost two requests too.
What remains takes a cache that ignores the query as well, or does not identify itself. Every request then has the same response as if the document were current.

**Tests.** `TestWebDocumentBypassesACacheThatIgnoresNoCache`, `TestCurrentDocumentEndsTheFenceOfACachedOne`, `TestUnchangedFormerHostEndsTheFenceOfACachedDocument`,
`TestCommitOfTheFormerHostKeepsTheFenceOfItsDocument`, `TestCachedDocumentsDoNotEndTheFenceOfAReturn`, `TestReturnToTheFormerDocumentFences`,
`TestCachedDocumentFromBeforeADepartureLiftsNoFence`. `TestKnownIssueCachedDocumentFencesAnAccountWhoseFormerHostIsDown` is expected to fail.
