# The backup of an empty node replaced a complete backup

**Found by** an independent, model-run test of replication and the operator's tools.

**Symptom.** A directory lost its disk and was restarted, or was being rebuilt. It refused every other request, but a scheduled
`mumble backup` succeeded, and replaced the file that had the log and its key. An indexer in a rebuild did the same to the file that had its
takedowns. So did any node that had become ready on an empty disk.

**Cause.** The request checked only for a suspected rollback, and an empty disk is a new history. The command replaced any file.

**Fix.** Each role refuses while its state is incomplete: a directory without a key or in a rebuild, a host without secrets, and a partition that is
not published. A backup's header also names its origin: the checkpoint key, the host's rotation key or the partition's ID. The command replaces no backup of another origin.

**Cost.** After a partition is rebuilt, split or moved, its backup fails until the earlier file is moved away. A file that an earlier release
wrote names no origin, and is replaced.

**Tests.** `TestBackupOfANodeThatIsBeingRebuiltIsRefused`, `TestBackupDoesNotReplaceOneOfAnUnrelatedState`.
