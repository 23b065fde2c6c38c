# New views refuse the kept revisions of an earlier release's recovery to a standard host

**Found by** a developer, reading the [fix for new recoveries](recovery-marks-kept-revisions-as-lost.md). It is open.

**Symptom.** A view that did not have the account answers every revision from before the recovery with `NotYet`.

**Cause.** The command of 2ed7ce04 named the backup's revision in the interim operation, and again in the move. The mirror takes the second for another tool's repetition of the entry, so the move has no evidence. Published operations cannot change.

**Rejected, by reading.** The mirror could trust a repetition that directly follows an operation which has named the revision and kept the host. But a recovery that returns to the same host has that shape too,
and so does an interim operation that another tool has continued. If that tool then moves an older export, the view would meet a lost revision. A refusal is the safer error.

**Test.** `TestKnownIssueEarlierRecoveryToAStandardHostLosesEveryRevision` is expected to fail.
