# The backup of a retired partition replaced the last usable one

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a move or split, a scheduled `mumble backup` succeeded, and its file never served. A `FILE` that was a symbolic link was
replaced while its target stayed old, and a killed command left its partial file in `$TMPDIR`.

**Cause.** A retired partition keeps its ID, by which the command recognizes the same state. The command renamed a temporary file over `FILE`.

**Fix.** A retired partition refuses, and names its successors. The command follows a link, fails if its target is absent, and writes beside the target.

**Cost.** None.

**Tests.** `TestRetiredPartitionRefusesABackup`, `TestBackupReplacesTheTargetOfASymbolicLink`. The temporary file's directory has no test.
