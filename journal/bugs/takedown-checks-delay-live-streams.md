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

## Streams still fell behind at peak load

**Found by** an independent, model-run test of streams. It is the remainder of the same regression.

**Symptom.** With a round trip of 140 ms and 8,000 padded posts a second, both streams were 15 s behind after 20 s, against 0.5 s at 344db16.
No loss was seen. The delay was 0.5 s at 4,000 posts a second, and 1.6 s with a round trip of 30 ms.

**Cause,** from reading the code. A stream that is behind needs a check for every batch. The read-ahead budget is released only after delivery, and
the requests, of 1,200 subjects each, are serial. Throughput is therefore at most 1 MiB per round trip.

**Fix.** Up to 16 requests of a check are concurrent, and the queue grows with the duration of the fastest, up to 16 MiB. The part above 1 MiB is borrowed from
128 MiB for the process, for which no stream waits. A check expires after both 1 s and 1 MiB, so a stalled subscriber receives no more after a takedown than before.

One run each on separate processes, with 140 ms, 8,000 padded posts a second, and a pause of the query node for 2 s:

| | 85208ba | With the fix |
|---|---|---|
| Delay of both streams after 20 s | 13.6 s | 0.09 s |
| Replay of the 158,400 posts that remain after a takedown | 49,520 in 25 s | All in 6.8 s |
| Peak memory of the query node, with three subscribers | 180 MiB | 412 MiB |

**Cost.** That memory, only with distant indexers. Slow subscribers can exhaust the shared part, and the others then have the former throughput.

**Tests.** `TestStreamCatchesUpAtPeakLoadWithHighIndexerLatency`, `TestCheckOfManySubjectsTakesOneRoundTrip`, `TestReadAheadIsBounded`,
`TestTakedownDuringAStallAppliesToQueuedChanges`.
