# Jetstream misjudged a replay's cursor after two rebuilds

**Found by** a model-run review of [jetstream-refuses-a-delivered-cursor.md](jetstream-refuses-a-delivered-cursor.md).

**Symptom.** After the rebuild of two partitions, no replay could be resumed. If instead one partition was rebuilt twice, a replay from between
the two was resumed without `OutdatedCursor`, and missed the events of the second gap.

**Cause.** A replayed time shows that its replay began after a gap, but not after which. The number of gaps decided, and a rebuild erases that partition's earlier gap.

**Fix.** Before the first replay after a gap sends an event, every partition stores the end of that gap. A replayed cursor is refused if it precedes a stored
gap other than the latest, and is otherwise accepted.

**Open, with no possible fix.** If replays began both between two rebuilds and after them, their clients send the same cursor, and only the first has missed events. Both are refused.
Giving each gap its own times cannot work for every number of gaps, because only four integers lie between two events. A disk that may be old can lack
a stored gap, so a reboot after the first of two rebuilds counts as such a replay.

**Cost.** Format 6 of the indexer, and one command in each partition for each gap that is replayed.

**Tests.** `TestJetstreamResumesAReplayThatBeganAfterTwoRebuilds`, `TestJetstreamReportsARebuildDuringAReplay`,
`TestKnownIssueJetstreamRefusesADeliveredCursorAfterAReplayBetweenTwoRebuilds`.
