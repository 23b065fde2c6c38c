# A saturated host refused batches of deletes, which came back at a higher cost

**Found by** the first run of `many-machines/overload.yaml` with merged deletes as bulk work. 21% of 1,000,000 single deletes failed, most with 503, and so did 425 other writes, whose p99 was 10 s.

**Causes,** from the hosts' counters.

1. Up to three leaders shared a machine that was over 90% busy. One had 17 bulk turns a second, so its batches reached the timeout of 5 s, and it refused 1,050 deletes/s while it acknowledged 420.
   Their clients repeated them on the followers, each on a new connection. But a batch's commit costs less than the responses to its requests.
2. After a lost connection or a change of leader, some deletes are repetitions. One of those sent every other request of its batch into a live commit of its own, which the shedder counted. This cause is from the code; no counter separates it.
3. The load generator's pools for the purge took nearly all its descriptors, so its other writes, and even its reads, waited for connections.

**Fixes.** A batch that has waited for 3 s as bulk work gets a live turn, from one share for all purges. The requests beside a repeated one form a second batch, and those of a purge that do go alone use that share too.
The generator reserves a third of its descriptors for ordinary requests.

**Cost.** A purge can no longer be slowed below one round of its connections in about 3 s.

**Tests.** `TestBatchThatBulkWorkStarvesIsCommittedInsteadOfRefused`, `TestRepeatedDeleteDoesNotSplitItsBatchIntoSingleCommits`, `TestStalledBulkPoolsLeaveDescriptorsToOrdinaryRequests`.
