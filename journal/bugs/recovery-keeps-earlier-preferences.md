# A recovery kept earlier preferences, and reported them as later

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** `--from-backup` omitted the backup's preferences and drafts. The next backup would have overwritten their only copy.

**Cause.** [The comparison](recovery-overwrites-later-preferences.md) takes `migrationVersion` for the time of the last `putPreferences`, but `importRepo` advances it too.

**Fix.** The host stores the time of the preferences, and reports it as `preferencesTime`. A command sends the time of their download, because a failed recovery
can upload an earlier backup later. For preferences that an earlier release stored, `migrationVersion` still decides. The recovery saves the copy that it does not choose, and its warning names the file.

**Cost.** One more row of 30 bytes in each change of preferences. Earlier builds apply it identically.

**Tests.** `TestRecoveryReplacesEarlierPreferencesAfterALaterImport`, `TestRecoveryReplacesThePreferencesOfAnEarlierBackupThatWereUploadedLater`, `TestRecoverySavesThePreferencesThatItDoesNotUpload`.
