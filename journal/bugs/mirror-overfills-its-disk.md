# A mirror with a backlog exited on a full disk

**Found by** an independent, model-run stress test with a small file system. A mirror that was paused while its relay received 200 MB exited with `no space left on device`.

**Cause.** Before each batch it compared the disk's available space with a floor of 8 MiB, and then appended to the log's buffer, which is written once a second. A catch-up could buffer any amount.

**Fix.** The check counts the unsynced bytes and the batch. Its floor is 16 MiB, because a measurement can be 10 ms older than the last write. [Trimming earlier](relay-on-a-small-disk-stalls.md) had not been enough: the script still
showed the bug in two of three runs. With this fix it showed in none of four.

**Cost.** A mirror on a full disk stops copying 8 MiB earlier.

**Test.** `TestMirrorOnAFullDiskBuffersNoMoreThanItCanWrite`, which fails without the fix, and replaces the known issue's script.
