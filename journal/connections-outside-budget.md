# Connections are outside the memory budget

**Found by** `BenchmarkOverload`: 16,000 retrying connections took a host from 0.4 to 1.6 GiB ([host-fairness.md](host-fairness.md)).

**Cause.** Only the limit of open files bounds the accepted connections, and it says nothing about memory.

**Status.** Open. `TestKnownIssueConnectionsAreOutsideTheMemoryBudget` shows it.
