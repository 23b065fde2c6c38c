# An outage behind a cache returned a did:web to its former host

**Found by** an independent, model-run test of the core.

**Symptom.** After a move, the origin of `did.json` gave 502 for seconds, while its cache had the former document. The former host acknowledged a write,
views showed it and dropped the new host's posts, and the new host refused writes.

**Cause.** After any failure of the request that bypasses the cache, the resolver used the cached document.

**Fix and cost.** It does so only if the server refuses queries. See [the decision](../decisions/web-documents-behind-caches.md).

**Test.** `TestCachedWebResponseCountsOnlyIfTheServerRefusesQueries`.
