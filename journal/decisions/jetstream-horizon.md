# Jetstream has one horizon

**Problem.** The view replayed events across gaps, and guessed from the digits of a cursor whether it came from before a gap, from a replay or from a clock.
A rounded cursor after an old disk missed a deletion, and a delivered one was refused after two rebuilds.

**Design.** The horizon is the last start of a partition with an empty disk, a backup, or a disk that [the record](view-record-in-the-archive.md) shows to be old.
Nothing before it is delivered, so an earlier cursor is from a lost history, and a later one is not. The replay offsets, the replay records and their
method are gone. Times keep their stride of 5, because existing cursors depend on it.

**Cost.** After a rebuild, the other partitions' earlier events are not replayed. A client has to fetch the repositories again anyway.

## Without an archive

A reboot and an old disk are then the same input.

| Option | Result |
|---|---|
| Move the horizon at each reboot | Always right, but every reboot stops every standard client for a day, and discards the history. |
| Report a gap only if the catch-up used a snapshot | Not built. A status that changed and changed back is missed, and a late repair would move the horizon at any time. |
| Refuse every cursor between the disk's last change and the start (chosen) | A client that resumes at its last event of that partition passes. The form of the cursor no longer matters, nor do other partitions' events. |

What remains without an archive: a plain reboot also refuses a cursor from a clock or from another partition in that time, and a client that subtracts
seconds from a lost cursor can get below it. No input tells those cases apart.

## Clocks

A rebuilt partition whose clock was behind put its horizon below delivered cursors. Its feed now starts no earlier than the record's time. Beyond a minute
the feed follows its own clock, as before, and refuses the cursors between that clock and the recorded time.

**A failure.** With a clock that was ahead during the backfill and then corrected, `cursor=1` waited for a horizon two minutes away, and skipped the events until then.
The step is only stored with the next command, so a seek now proposes one first.

**Tests.** `TestJetstreamResumesAtEveryCursorSinceTheLastRebuildAndAtNoOther`, `TestJetstreamReportsTheGapOfAnOldDiskButNotOfAReboot`,
`TestJetstreamReportsTheGapOfAnOldDiskBehindTheEventsOfAnotherPartition`, `TestJetstreamReportsTheGapOfARebuildWhoseClockIsBehind`.
