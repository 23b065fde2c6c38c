# A Jetstream cursor of the last time plus 1 repeated an event and hid a gap

**Found by** an independent, model-run test of the fixes of views.

**Symptom.** A client that resumed at its last `time_us` plus 1 received that event again, with a new time. After a partition's rebuild it got no
`OutdatedCursor`, and missed a deletion and a post. No release had this bug.

**Cause.** [An earlier fix](jetstream-refuses-a-delivered-cursor.md) marked a replayed event by adding 1 to its time, so this cursor looked like that of a replay.
The check for an old disk ignored every odd cursor for the same reason.

**Fix.** Live times are multiples of 5, and replayed times are 2 higher. Both checks recognize a time and its successor, and a live time minus 1 is neither.
No live time is a whole millisecond, which the check for an old disk ignores.

**Cost.** Times run ahead of the clock above 200,000 events a second, instead of 500,000. A cursor that is further ahead than the interval that a resumption
renumbers skips events. An independent, model-run test of this fix showed that after an ordinary catch-up with 800,000 deletions. The interval is therefore 5 s instead of 1 s
(`TestJetstreamResumesAfterABurstOf200000Events`), so each resumption reads five times as many changes. That tolerates a million events at once, as the releases did,
and [a later fix](jetstream-cursor-from-a-burst.md) removed the limit.

**Tests.** `TestJetstreamResumesAReplayThatBeganAfterARebuild`, `TestJetstreamReportsTheGapOfAnOldDiskButNotOfAReboot`, `TestEventTimeIsNotAWholeMillisecond`.
