# A Jetstream cursor from a burst skipped events

**Found by** an independent, model-run test of streams.

**Symptom.** A view restarted and caught up with a purge. A client that resumed at a delivered `time_us` received none of the remaining deletions, and no error.

**Cause.** Above 200,000 events a second, times run ahead of their changes. A resumption numbered the events again from a fixed 5 s before its cursor,
which could be inside or after the burst.

**Fix.** Each partition stores a backlog: a leaky bucket that an event fills by 7 µs, divided by the partition's fraction of the slots. It keeps the periods in which that
was above 1 s. A resumption starts earlier by three times the view's backlog at its cursor, which `changestream/burst.go` shows to be enough. No time changes.
If a partition has trimmed changes of that interval, the former times are unknown, and every retained event is sent.

| Rejected option | Why |
|---|---|
| Advance the stored time by each change's events | The sum of several partitions still overflows. With a share for each, one busy partition's events wait for minutes. |
| Limit the rate of ingestion | Reads would lag for the sake of a stream. |

**Cost.** Format 6 of the indexer, and one point read and write for each command. A resumption in a burst reads that burst again. Bursts before the upgrade are not known.

**Tests.** `TestJetstreamCursorFromABurstSkipsNoEvent`, `TestBacklogOfASmallPartitionSurvivesARestartAndNeedsFormat6`, `TestJoinedBurstsCoverTheirTimes`,
`TestSeekReportsTrimmedChanges`. On separate processes, three cursors from 2,400,000 deletions resumed exactly.
