# One failing page of listRepos stopped the audit of a standard host

**Found by** a model-run reading of the code ([suspects-of-ingestion.md](../measurements/suspects-of-ingestion.md)), and reproduced with a mock host.

**Symptom.** While one page kept failing, a lost commit or status change of an account on that page or a later one was never repaired. Unless the
status was one that restarts a sweep, such as 400, neither was one on an earlier page.

**Cause.** A failed sweep resumes at its cursor, and the cursor of the next page is opaque.

**Fix.** A sweep ends at a page that has failed for a minute. Every account that the directory gives the host, and that the sweep has not listed, is then
checked by itself, and the next sweep starts at the first page. A failure counts only if the host answers `listChangedRepos` differently, and is
no 429 or 503, so an outage, an overload or a proxy's 502 causes no checks. The audit is still reported as failing.

**Cost.** One check of each unlisted account in each round, with 100 ms for each of them between rounds. A host that answers 500 to every method that it
knows gets them too. A `did:web` account behind the page stays unknown until a stream names it.

**Test.** `TestAccountsAroundAFailingPageOfASweepAreRepaired`.
