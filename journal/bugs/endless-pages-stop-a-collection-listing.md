# One host with endless pages stopped a relay's `listReposByCollection`

**Found by** an independent, model-run test of moderation and abuse. The relay answered 503 without an end, and never listed a later host.

**Cause.** A host stayed first for as long as its cursor changed.

**Fix.** A host that has taken 5 s of a request continues after the others. Its part ends after 1,000 pages and two for each of its accounts, which the cursor counts. That bound needs the relay's complete listing of the host, so it does not apply to one above its limit of accounts.

**Cost.** The accounts of a slow host come later.

**Tests.** `TestHostWithEndlessPagesNeitherHidesOtherHostsNorKeepsTheListingOpen`.
