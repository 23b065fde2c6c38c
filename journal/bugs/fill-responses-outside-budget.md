# The responses of fills could take 768 MiB per partition

**Found by** reading the limits ([scheduling-storage.md](../decisions/scheduling-storage.md)).

**Cause.** A query node has eight batches in flight, and each partition could answer each with 96 MiB. Reads of records near 1 MB reach that, whatever `--cache-bytes` is.

**Fix.** A batch of several cells tells the partitions its limit, 16 MiB in all and at least 2 MiB for each. They stop reading there, and the batch is halved, as it was
above 96 MiB. The limit is the optional parameter `maxBytes` of the indexers' fill method. An earlier release ignores it, and keeps its own limit.

**Rejected.** A share of `Node.Memory`: a fill's size is known only after it has been read, and reserving the worst case would allow a few at once.
A lower limit in the indexer: scans and searches do not halve their calls.

**Cost.** A batch of large records is read about twice, in sequence. What a remote indexer's cache supplies, up to 16 MiB, does not count toward the limit.

**Tests.** `TestFillsOfLargeRecordsAreDivided`, and the partitions' contract in `checkErrors`.
