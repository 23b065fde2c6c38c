# One failing account blocked a view of selected collections

**Found by** an independent, model-run test of ingestion. `describeRepo` gave 502 for one account, and the view never listed its host.

**Cause.** Any failed probe canceled the others, and failed the page.

**Fix.** Probes go on after an error response. An account that has failed three, each after a successful listing, counts as having selected records.
Skipping it would report it as absent without evidence.

**Cost.** Such an account is downloaded and tracked, perhaps needlessly.

**Test.** `TestFailingProbesDoNotBlockTheOtherAccountsOfAHost`.
