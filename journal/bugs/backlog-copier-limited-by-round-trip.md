# A distant relay trimmed a backlog before the view had copied it

**Found by** an independent, model-run test of the fixes of backlogs.

**Symptom.** With a round trip of 300 ms and a retention of about 5 s of the stream, a view fetched queued commits from the host 20 to 23 times.
Its spool was under 4% full.

**Cause.** The copier had one request of 4 MiB in flight, at most 14 MB/s at that distance. At the first trimmed frame it also discarded its queue,
including retained frames.

**Fix.** It has up to eight requests per relay, or one after two in a row without a result, or while that relay's live commits are late. Each frame is spooled as it arrives,
so a request holds one fetched frame in memory. A trimmed frame is skipped.

The same case on real binaries then had no fetch in four runs.

**Failed attempts.** Earlier versions still fetched in 9 of 12 runs. The test's proxy truncates some responses, and each failure paused the copier for 1 s,
of a margin of about 2 s. Concurrent writers could also each create a spool file.

**Cost.** Seven more connections per relay while a backlog expires.

**Tests.** `TestBacklogOfADistantRelayIsCopiedBeforeItIsTrimmed`, `TestFramesBehindTrimmedOnesAreCopied`, `TestTruncatedResponseDoesNotPauseTheCopyingOfABacklog`,
`TestConcurrentWritersShareOneSpoolFile`.
