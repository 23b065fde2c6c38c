# A full disk blocked a deletion with a local archive, and a shutdown during an erasure

**Found by** an independent, model-run test of the operator's tools, and by reading.

**Symptom.** With a `file://` archive on the host's own full disk, deleting an account gave 503, although the manual advises it. A node whose erasure waited for a flush did not stop on SIGTERM.

**Cause.** The archive's files are not written through the guard, so they could not use the reserve. The erasure's flush had no context.

**Fix.** An upload of the log that finds no space releases 256 KiB of the reserve, up to a quarter of it. The flush ends with its context.

**Cost.** None.

**Tests.** `TestUnguardedWriterGetsAQuarterOfTheReserve`, `TestRewriteRangesEndsWithItsContextWhileFlushesAreRefused`.
