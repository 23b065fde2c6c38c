# A restore lost private state, blobs and reports

**Found by** independent, model-run tests of the recorded limits and of open leads.

**Symptom.** Posts came back without their images. Preferences, mutes, bookmarks, drafts and reports went back to the backup.

**Cause.** No other node had them.

**Fix, in part.** A change of preferences issues a seal, which holds them if the whole fits in 32 KiB. Otherwise it holds their
digest, and a restore logs the accounts that differ. It also logs each account whose recovered records lack blobs.

**Still open.** Blobs, reports and larger preferences exist only on the host's disks and in its backups. No procedure can recover
bytes that have no copy, and a relay that stored them would be a new service. A group of three and frequent backups bound the loss.

**Cost.** Each change of a preference, mute, bookmark or draft is an `#account` event of up to 32 KiB. Its content is encrypted, but its
time and size are public.

**Tests.** `TestRestoreRecoversPreferences`. Expected to fail: `TestKnownIssueRestoreLosesBlobsSinceTheBackup`,
`TestKnownIssueRestoreLosesReportsSinceTheBackup`.
