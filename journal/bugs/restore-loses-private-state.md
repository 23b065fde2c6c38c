# A restore lost private state, blobs and reports

**Found by** independent, model-run tests of the recorded limits and of open leads.

**Symptom.** Posts came back without their images. Preferences, mutes, bookmarks, drafts and reports went back to the backup.

**Cause.** No other node had them.

**Fix, in part.** A change of preferences issues a seal, which holds them: at first up to 32 KiB, and
[now all](restore-loses-large-preferences.md). A restore logs each account whose recovered records lack blobs.

**Still open.** Blobs and reports exist only on the host's disks and in its backups. No procedure can recover
bytes that have no copy, and a relay that stored them would be a new service. A group of three and frequent backups bound the loss.

**Failed attempt.** A prototype kept each report in its author's seal, and a restore recovered it. It was dropped: the time of that public event, and
the seal's growth from 276 to 718 bytes, identify the reporter. A resolved report would also need a second seal, or it would return.

**Cost.** Each change of a preference, mute, bookmark or draft is an `#account` event of their size. Its content is encrypted, but its
time and size are public.

**Tests.** `TestRestoreRecoversPreferences`. Expected to fail: `TestKnownIssueRestoreLosesBlobsSinceTheBackup`,
`TestKnownIssueRestoreLosesReportsSinceTheBackup`.
