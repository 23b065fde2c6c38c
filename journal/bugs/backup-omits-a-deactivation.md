# A recovery made a deactivated account public

**Found by** an independent, model-run check of recorded requests.

**Symptom.** `--from-backup` activated an account, without a message, whose backup was taken while it was deactivated.

**Cause.** A backup had no status.

**Fix.** The backups of the command and the browser have a file `deactivated`, and a recovery obeys it. So does the newer copy that a recovery saves.
A move's own download has none, because a move deactivates the account on a standard host.

**Cost.** One more request for each backup. Earlier backups count as active, and a change of status since the backup is lost like any later write.

**Tests.** `TestRecoveryKeepsTheStatusOfItsBackup`, and in `test/browser`: "a backup records that the account is deactivated".
