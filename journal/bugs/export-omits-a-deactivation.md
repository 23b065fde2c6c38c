# A recovery from an export file activated a deactivated account

**Found by** a model-run reading of the manual's limits.

**Symptom.** `account migrate --from-backup alice.car` made a deactivated account public, with a warning.

**Cause.** A repository does not contain its account's status.

**Fix.** `account export` ends the file of a deactivated account with one block that nothing links to. A recovery removes that block, and keeps the status. A second file beside the export was rejected, because it is not copied with it.

**What remains.** A file from another tool has no such block, so its recovery still warns.

**Cost.** One more request for each export, and about 80 bytes for a deactivated account.

**Test.** `TestRecoveryFromAnExportKeepsTheStatus`.
