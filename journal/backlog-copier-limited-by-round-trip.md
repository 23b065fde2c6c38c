# A distant relay trims a backlog before the view has copied it

**Found by** an independent, model-run test of the fixes of backlogs.

**Symptom.** With a round trip of 300 ms and a retention of about 5 s of the stream, a view fetched queued commits from the host 20 to 23 times.
Its spool was under 4% full.

**Cause** (from the code). `copyExpiringFrames` has one request of 4 MiB in flight, at most 14 MB/s at that distance.
At the first trimmed frame it also discards its queue, including retained frames.

**Open.** No fix was attempted: the view converges with correct answers, and too little time was left to test a change to ingestion.
Keeping the queue is not safe alone: the copier would retry trimmed frames, one request per `copyRetryDelay`, and might never overtake the trim.
A fix needs concurrent requests, and the relay's trimmed sequence number.

**Test.** `TestKnownIssueBacklogOfADistantRelayIsTrimmedBeforeItIsCopied` shows the limit of throughput, not the discarded queue.
