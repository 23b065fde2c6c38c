# A recovery published an account that one of its sources knew to be deactivated

**Found by** an independent, model-run test of the clients.

**Symptom.** A backup with a view that reported the deactivation, and the export of a deactivated account with a failed move's download, both gave an active account. Conversely, a view's later export kept the deactivation of the file that it replaced.

**Cause.** The status was a file of whichever copy won, and only a working copy could receive another's.

**Fix.** The status is computed from all sources with the recovered revision, and goes into the migration's state. A later export clears the status of the one that it replaces.

**Cost.** Nothing orders two statuses of one revision, so an account that was reactivated without a write can stay deactivated, with a warning.

**Tests.** `TestRecoveryKeepsADeactivationThatOnlyAViewReports`, `TestDownloadOfTheSameRevisionDoesNotOverrideTheDeactivationOfAnExport`, `TestLaterExportOfAViewReplacesTheStatusOfAnEarlierOne`.
