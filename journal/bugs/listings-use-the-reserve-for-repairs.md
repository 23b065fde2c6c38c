# Listings used the reserve for repairs

**Found by** `TestStoredAccountsOvertakeTheBackfillOfARateLimitedHost`, in 4 of 80 runs. An independent, model-run review of the tests found that it had
been given an easier workload.

**Cause.** Two races made the node check accounts that it had just backfilled, with a repair's priority. A listing requested a check if the account's first
request for a head was in flight, which is usual in a relay. And each sweep reset the set of new accounts while the scan of an earlier one still relied on it.
My first guess, a listing during a download, was wrong: that test passed without a fix.

The original workload then failed in 1 of 15 runs, as it once had before. Each sweep that agreed with the stored head restarted a check in flight, so a check
that was slower than the sweeps never ended. With responses delayed by 500 ms, that took the reserve from 40 requests to 8, in 4 of 4 runs. We infer that load did the same.

**Fix.** Neither race causes a check any longer, and sweeps restart one only once: 29 or 30 requests remain. No priority had to change. The test has its original workload again.

**Cost.** None.

**Test.** `TestSweepThatOverlapsTheFirstRequestForAnAccountCausesNoCheck`, `TestAccountThatIsBackfilledDuringTheScanOfAnEarlierListingIsNotChecked`, `TestSweepsRestartASlowCheckOnlyOnce`.
