# A relay never crawled a host on a private http:// address

**Found by** an independent, model-run test of operator procedures.

**Symptom.** Every node was ready, no relay read the host, and a restore recovered nothing.

**Cause.** `requestCrawl` had the bare host name, which means https except on loopback.

**Fix.** The host sends its whole URL if the bare name would mean another scheme.

**Test.** `TestCrawlNameLeadsARelayToThePublicURL`.
