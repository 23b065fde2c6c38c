# A query node with a lagging feed reported no staleness

**Found by** an independent, model-run test of the core, with a link of 40 kB/s between a query node and its indexer.

**Symptom.** The node was 40 s behind, while `sync_staleness_seconds` was 0 and `mumble status` exited with 0.

**Cause.** A query node only repeated the staleness of its partitions' leaders.

**Fix.** It keeps the offsets that its probes of each leader return, and reports the age of the oldest one that it has not applied, from 1 s on, with the cause `feed`.
The transit time of a batch would not do: it is short again after each reconnection.

**Cost.** Up to 32 KiB per partition.

**Test.** `TestStalenessIncludesTheLagOfTheFeed`.
