# `mumble trace` called a lagging query node up to date

**Found by** an independent, model-run test of operations.

**Symptom.** With a slow change feed, the command printed the host's revision for a query node that served an earlier one, and exited with 0.

**Cause.** A query node's trace is that of the partition's leader. The command also read the profile, but ignored its revision.

**Fix.** It reports that revision if it is below the host's.

**Cost.** None.

**Test.** `TestQueryNodeBehindItsPartitionIsNotUpToDate`.
