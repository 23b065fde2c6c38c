# The lookup of a request ID ignored the last level's bloom filters

**Found by** a model-run review of [the hosts' cost](../measurements/cost-of-the-correctness-fixes.md#the-cause-of-the-hosts-cost).

**Symptom.** `HasExecuted` was 10% of a saturated leader's profile. In a test, 100 lookups of new IDs read 78 blocks from the disk.

**Cause.** Pebble's `Get` assumes that its key exists, and ignores the filters of the last level. Nearly every request ID is new, and its digest is random.
So each write read a random block of 16 KiB from a table that holds up to four hours of requests. `Get` also opened a table in every level again for each period.

**Fix.** One iterator with `UseL6Filters` seeks the same keys. The lookup was then 7% of that profile. In a store with 0.4 to 2 million requests, on a busy machine,
it took 8 to 18 µs instead of 18 to 30.

**It does not fix `host-retry-storm`.** Neither did [a build without any lookup](writes-behind-a-pool.md#attempts-to-pass-the-retry-storm), so no filter in memory was added.

**Cost.** The block cache holds those filters, 2.5 bytes per request, instead of the data blocks.

**Tests.** `TestLookupOfANewRequestReadsNoDataBlock`, and `TestExecutedRequestIsFoundThroughoutItsRetention` for what must not change.
