# A named view that was behind an old disk confirmed it

**Found by** an independent, model-run test of ingestion, by reading.

**Cause.** The first import counted any stored revision at or above the view's as confirmed. The retries did not.

**Fix.** Only a view at or above the stored revision confirms it. The account is requested again until one is.

**Cost.** Such an account gives 503 until that view has caught up, or the host is declared gone.

**Test.** `TestUnconfirmedAccountsAreRequestedUntilASourceConfirmsThem`, "views are behind an old disk".
