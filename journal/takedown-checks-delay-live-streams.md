# Checks for takedowns made live streams fall behind

**Found by** an independent, model-run test of the fixes of views. No release had this bug.

**Symptom.** With a round trip of 30 ms to the indexer and 130 posts a second, both streams were 14 s behind after 20 s.

**Cause.** [An earlier fix](replay-serves-taken-down-content.md) checked one batch per request. The batches that arrived during a request preceded
its offset, so each needed another one.

**Fix.** A stream reads ahead, and checks all queued batches together, so it also recovers from a stall. A request that finds nothing does not advance
the offset of one that is under 1 s old.

**Cost.** A goroutine and up to about 1 MiB of queued changes for each subscription and partition. A stalled subscriber can receive that much
after a takedown that followed the check. A live subscriber makes two requests a second to each partition.

**Tests.** `TestLiveStreamDelayIsBoundedWithHighIndexerLatency`. `TestNoVisibleChangeFollowsARedactedOne` covers the case in which the offset must advance.

## Open: streams still fall behind at peak load

**Found by** an independent, model-run test of streams. It is the remainder of the same regression.

**Symptom.** With a round trip of 140 ms and 8,000 padded posts a second, both streams were 15 s behind after 20 s, against 0.5 s at 344db16.
No loss was seen. The delay was 0.5 s at 4,000 posts a second, and 1.6 s with a round trip of 30 ms.

**Cause,** from reading the code. A stream that is behind needs a check for every batch. The read-ahead budget is released only after delivery, and
the requests, of 1,200 subjects each, are serial. Throughput is therefore at most 1 MiB per round trip.

**Fix.** Untried, for lack of time.

**Test.** `TestKnownIssueStreamFallsBehindAtPeakLoadWithHighIndexerLatency` stalls a stream for 3 s in virtual time, and shows that it does not recover.
