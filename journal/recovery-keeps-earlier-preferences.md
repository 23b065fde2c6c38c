# A recovery kept earlier preferences, and reported them as later

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** `--from-backup` omitted the backup's preferences and drafts. The next backup would have overwritten their only copy.

**Cause.** [The comparison](recovery-overwrites-later-preferences.md) takes `migrationVersion` for the time of the last `putPreferences`, but `importRepo` advances it too.

**Fix.** Partial: the recovery saves the preferences that it does not upload, and its warning names the file. The wrong choice stays open. The host would have to store the time of the preferences, which was not attempted.

**Cost.** None.

**Tests.** `TestRecoverySavesThePreferencesThatItDoesNotUpload`, `TestKnownIssueRecoveryKeepsEarlierPreferencesAfterALaterImport`.
