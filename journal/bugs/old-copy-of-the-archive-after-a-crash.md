# A host that had crashed did not notice an archive that was rolled back in place

**Found by** a developer, reading the fix for an independent, model-run test of the operator's tools.

**Symptom.** A host was killed, and its bucket went back to an earlier state. The host started, lacked the later blobs, and `listMissingBlobs` named none. The same held after `--trust-disk`.

**Cause.** Only a shutdown recorded how far the archive had reached, and only another location made the listing ask the archive.

**Fix.** Each command that waits for the archive leaves an entry in the Raft log with the archived index. A start searches the log after the archive's end for a higher one, and then marks the record as after `--new-service`.
It does not refuse, because a crashed service must come back without an operator.

**Cost.** A start reads up to 64 MiB of unarchived log. With more, it marks the record, after which each listing asks the archive.

**Test.** `TestStartAfterACrashNoticesAnOldCopyOfTheArchive`.
