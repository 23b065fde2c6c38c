# The minimum revision of a lost write was met after a deletion

**Found by** an independent, model-run test of the core.

**Symptom.** An account took a backup and posted, its host deleted it, and it moved from the backup. That post's minimum revision gave 200 without it.

**Cause.** The view had purged the records from which it inferred losses.

**Fix.** The [report from the new host](view-guesses-what-a-move-lost.md) needs no records. Its cost and limits apply.

**Test.** `TestWriteAfterTheBackupIsLostAlthoughTheFormerHostDeletedTheAccount`.
