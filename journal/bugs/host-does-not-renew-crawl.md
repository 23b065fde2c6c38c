# A host did not tell an empty relay to crawl it

**Found by** independent, model-run tests of operator procedures and of clients.

**Symptom.** A relay that started empty crawled nothing for up to 5 minutes.

**Cause.** The host repeated `requestCrawl` only at that interval.

**Fix.** The leader asks each relay for `getHostStatus` every 3 s, and repeats the request on `HostNotFound`.

**Test.** `TestHostRenewsItsCrawlRequestWhenTheRelayHasForgottenIt`.
