# The reserve was too small for an erasure's compaction

**Found by** an independent, model-run repetition of the new tests of full disks under load.

**Symptom.** On a disk that another process had filled, an erasure waited for its compaction for good, in 5 of 91 runs of a test.

**Cause.** A pass that starts after the first deletion rewrites nearly all of a small store, here 36 MiB. The reserve for that was rounded down to a multiple of 16 MiB, which suits a flush, whose floor is 16 MiB lower than a compaction's.
The test also filled the disk as soon as the reserve covered 16 MiB of tables.

**Fix.** The size of the tables is rounded up, from 8 MiB on.

**Cost.** Up to 16 MiB more in the reserve of a store with 8 to 80 MiB of tables.

**Test.** `TestErasureOfFlushedValuesHasReservedRoom`, which now requires a reserve for every value.
