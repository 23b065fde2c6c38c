# A restart on a full ext4 lost the reserve

**Found by** an independent, model-run test of durability.

**Symptom.** After three or four restarts a host or directory could not start, with up to 28 MiB of its reserve unused.

**Cause.** A start deleted and allocated each file again, and stopped counting at the first allocation that failed.

**Fix.** The size of the reserve is the blocks that its files have. A start frees none of them, and its flushes have a floor of 1 MiB. See [the decision](../decisions/full-disks.md).

**Cost.** None.

**Tests.** `TestRestartOnAFullDiskKeepsTheReserveOfAnEarlierRelease`.
