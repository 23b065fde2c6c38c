# A cached 404 erased a live did:web

**Found by** an independent, model-run test of the core.

**Symptom.** `did.json` was absent for one request, and a cache kept that 404 for minutes. The host refused writes, and views erased the account.

**Cause.** The resolver returned the error of its first request before it looked for a cache. The periodic check also counted one stored response three times.

**Fix.** Every response of a cache is bypassed, whatever its status. If the cache ignores the query too, `Age` shows which responses are repetitions, and those
do not count. See [the decision](../decisions/web-documents-behind-caches.md).

**Cost.** Behind a cache that ignores the query, a real deactivation takes up to three of its lifetimes.

**Tests.** `TestCachedWebResponseCountsOnlyIfTheServerRefusesQueries`, `TestCachedAbsenceHasItsAge`, `TestCachedAbsenceCountsOnceForEachResponseOfTheOrigin`.
