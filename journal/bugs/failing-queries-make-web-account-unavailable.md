# A did:web whose server fails every query was unavailable behind a cache

**Found by** an independent, model-run test of the latest fixes, with twelve configurations of nginx.

**Symptom.** With `if ($args) { return 444; }` or `return 500` at the origin, every write of the account got 503 while the cache had its document. 2ed7ce04 accepted them.

**Cause.** A 5xx or a closed connection for the query [now counts as an outage](origin-outage-returns-web-account.md), in which a stored response is not used.

**Fix.** The resolver then asks for a randomly percent-encoded form of the path, which has no query and another cache key. That response counts only if the cache says that it has just asked the origin.

**Options.** A request for another path shows that some origin is up, but a proxy can route `did.json` elsewhere, so a former host would acknowledge writes again.

**Cost.** A third request while the query fails, except after 429. Behind a cache that normalizes paths, such a server still cannot be told from one that is down.

**Test.** `TestServerThatFailsEveryQueryIsAskedAtAnEquivalentPath`.
