# A backup overwrote the posts that its host had lost

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** After `restore --at`, the next scheduled `account backup` replaced the only file with the lost posts, and printed "verified". `account export` did the same, and after a recovery from a view the backup's preferences were replaced by an empty list.

**Cause.** It compared only revisions, and a restored host signs its older content at a higher one within seconds.

**Fix.** Both commands ask the host which revisions are lost, and follow [the rule](../decisions/no-command-destroys-the-last-copy.md).

**Cost.** Two more requests for each backup. After a loss, a scheduled backup fails until its owner chooses another directory.

**Tests.** `TestBackupAndExportKeepTheLastCopyOfALostWrite`, `TestBackupContinuesAcrossAMoveAndKeepsLostPreferences`.
