# A slow directory ended its recovery in the middle of a copy's page

**Found by** `TestOldStateCatchesUpFromCopiesAndReplicasResume`, with the race detector on half of a processor, in 2 of 2 runs. A directory on an old disk answered at seq 1,001 of 1,104.

**Cause.** A self-registered copy is given up once the log has not grown for 30 s. Appending 1,000 entries that the copy had already delivered took longer, and the rest of its page was dropped.

**Fix.** That time does not run while verified entries are appended. Only entries that the directory has signed count, so a copy cannot extend the wait.

**Cost.** None.

**Test.** `TestSlowDiskDoesNotUseUpTheTimeOfARegisteredCopy`.
