# Merged preferences above a limit were dropped

**Found by** a model-run review of the merge of seals.

**Symptom.** If two histories' preferences together exceeded 256 KiB, those of the late relay were lost without a message. Above 2,000 mutes, its mutes did not apply, and every later change of a preference was refused.

**Cause.** The limits of a request also applied to the result of a merge.

**Fix.** The merge keeps everything, and a limit refuses only growth.

**Cost.** Until the owner removes the excess, such an account cannot move, or write back all of its preferences. A view applies 50 muted lists.

**Second fix.** Relays kept no seal above 320 KiB, so a restore from a backup before such a merge lost those changes. They now keep 640 KiB,
which holds the merge of any two seals that requests can produce. A host can thus take twice as much of a relay's disk for an account's latest seal.

**Left.** The merge of three or more histories can exceed that too; the restore then logs the account. No constant suffices, and with a higher one
the 100 seals of a `GetSeals` call could exceed its 64 MiB. Splitting a seal is untried. `TestKnownIssueRestoreLosesMergedPreferencesThatExceedASeal` shows it.

**Tests.** `TestMergeKeepsPreferencesAboveTheirLimit`, `TestMergedMutesApplyAboveTheirLimit`, `TestRestoreKeepsTheMergeOfTwoLargePreferences`.
