# A recovery replaced the only copy of later preferences and drafts

**Found by** an independent, model-run test of the fixes of moves.

**Symptom.** Another device had copied them to the new host. `--from-backup` replaced them without a message.

**Cause.** Only the repository's revision was compared, and it was equal.

**Fix.** A new recovery keeps the host's preferences if `migrationVersion` is later than the backup's file. That compares two clocks, and a resumed move has advanced the version itself. So every recovery also saves and reports the preferences that it replaces.

**Cost.** One more request before each upload of preferences in a recovery.

**Test.** `TestRecoveryKeepsOrSavesThePreferencesThatAnotherDeviceCopied`.
