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
