# A restored backup applied a change that the host had refused

Found by two independent, model-run tests, of the core and of the operator's tools.

## Symptom

`delete-account` waited for a hanging archive, and got 503. A backup from those 5 s deleted the account when it was restored.

## Cause

A backup has the prepared commands, and every restore released all of them.

## Fix

A restore releases only the prepared commands that the archive has, because only those can have been acknowledged. It cancels the others, and
without the archive all. The rule is in the restore and not in the backup, so it covers existing files and old disks, and a backup waits for nothing.

## Cost

A change that was in flight during the backup is missing after a restore without the archive, like every later one.

## Tests

`TestRestoredBackupDropsACommandThatTheArchiveLacks`. `TestPreparedCommandSurvivesSnapshotsAndRestores` asserted the bug; its command now reaches the archive.
