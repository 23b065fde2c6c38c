# The limit of segments doubled the write time of a large host

**Found by** a model-run comparison of `active-readers.yaml` with 2ed7ce04.

**How it showed.** The median write took 18 ms instead of 8, and median freshness was 19 ms instead of 11.

**Cause.** A host could upload 50 segments a second whatever their size, so each commit of a busy host waited 10 ms more on average.

**Fix.** A log may have one segment for each 32 KiB, up to 250 a second. [The decision](../decisions/one-batch-for-each-segment.md) has the measurements.

**Cost.** A host above 8 MB/s of log can have five times as many objects in its archive.

**Test.** `TestRateOfSegmentsFollowsTheLogAndTheLoadWithinItsBounds`.
