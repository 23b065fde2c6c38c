# The activations of a did:web passed for losses

**Found by** an independent, model-run test of [the fix that made each activation report a lost range](web-account-returns-to-an-unaware-host.md).

**Symptoms.** After 40 activations, views answered the revision of the account's last post with `NotYet`. After one, `account backup` warned about preferences that the owner had replaced.

**Causes.** A list keeps 32 ranges, and joined the lowest, with the post between them. The backup took any new range for a restore.

**Fixes.** Beyond 24 ranges, the host first joins those that only an activation's empty commit separates. A view that has joined other ranges takes the kept revisions from the host's report, so no format changes.
A head of a `did:web` also says from which revision on no restore has affected it. The backup ignores new ranges if its own commit is that recent, is not lost, and has the same key as the new one.

**Still open** (`TestKnownIssueManyActivationsOfAWebAccountReportAKeptRevisionAsLost`). With writes in each of over 32 stays, the oldest are still joined. Dropping those ranges instead would meet a revision that was lost.
A longer list only moves the limit, and lets one account inflate every batch of heads that it is in.

**Tests.** `TestManyActivationsOfAWebAccountKeepTheRevisionOfItsLastWrite`, `TestBackupOfAReactivatedWebAccountDoesNotWarnAboutReplacedPreferences`.
