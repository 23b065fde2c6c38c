# Listings used the reserve for repairs

**Found by** `TestStoredAccountsOvertakeTheBackfillOfARateLimitedHost`, in 4 of 80 runs. An independent, model-run review of the tests found that it had
been given an easier workload.

**Cause.** Two races made the node check accounts that it had just backfilled, with a repair's priority. A listing requested a check if the account's first
request for a head was in flight, which is usual in a relay. And each sweep reset the set of new accounts while the scan of an earlier one still relied on it.
My first guess, a listing during a download, was wrong: that test passed without a fix.

**Fix.** Neither causes a check any longer, so no priority had to change. The test has its original workload again.

**Cost.** None.

**Test.** `TestSweepThatOverlapsTheFirstRequestForAnAccountCausesNoCheck`, `TestAccountThatIsBackfilledDuringTheScanOfAnEarlierListingIsNotChecked`.
