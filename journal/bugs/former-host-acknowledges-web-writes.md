# The former host of a did:web acknowledged writes after the move

**Found by** an independent, model-run test of identities.

**Symptom.** A `did:web` moved to a standard host. The Mumble host that it had left acknowledged posts for 57 s, and all were lost. While
the documents of 20 other accounts hung, it still did after 180 s.

**Cause.** The [earlier fix](writes-after-published-move.md) relied on the new host's `refreshIdentity`, which a standard host does not send.
Otherwise the host read the documents once a minute, one after another, and allowed each 15 s.

**Fix.** A write of records or preferences waits for a document that was requested after its body arrived, as a view's barrier does.
Concurrent writes of one account share a request. The write fails with `AccountMigrated` if the document names another host or key,
with `UnresolvableDid` if there is none, and with 503 if it is unavailable for 5 s.

**Rejected.** A faster or concurrent poll only shortens the loss. Accepting writes while the document is unavailable loses those of a move
that also changes the web server. Fencing the account in this check would let one stale response of a web cache stop an account
that has just arrived, until its next activation; the poll still records departures.

**Left.** A write is acknowledged for as long as a web cache serves the host the former document. The request now has `Cache-Control: no-cache`
(`TestWebDocumentIsRevalidatedByACache`), so that takes a cache that ignores it.

**Cost.** Each write of a `did:web` takes one more round trip, or two behind a request in progress. It fails while the web server is down,
when views could not verify it either. Deactivation and deletion need no document. A `did:plc` is unaffected.
With the web server on loopback of a busy machine, the median of 200 sequential posts rose from 2.3–2.7 ms to 2.7–3.5 ms, in three alternating runs.

**Tests.** `TestWriteOfAWebAccountNeedsADocumentThatNamesTheHost`, `TestWriteOfAWebAccountDoesNotUseADocumentRequestedBeforeIt`.
`TestWebMoveAdoptsNoCommitOfTheFormerHostUnasked` needs a commit after the move, and now gets it through a cached document.
