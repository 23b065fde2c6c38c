# Without an archive, Jetstream misses the gap of a lowered cursor

Found by a model-run review of the manual's limits. It is among the [cases that Mumble cannot prevent](../../docs/unpreventable.md#old-disks-and-restores).

## How it showed

A view without an archive reboots on an old disk. A client that subtracts seconds from its cursor resumes without an error, and lacks the events that the disk has lost.

## Cause

Only the archive tells an old disk from a reboot. The lowered cursor is also that of a client which has lost nothing.

## Why it stays

The view would have to refuse every earlier cursor after every reboot, and `TestJetstreamReportsTheGapOfAnOldDiskButNotOfAReboot` requires those to resume. [No fix exists](../decisions/wrong-answers-without-a-fix.md).

The relays cannot tell the histories apart either. They have the later commits whether the view received them before the reboot or not, and a standard relay does not know its subscribers' cursors.

## Test

`TestJetstreamWithoutAnArchiveMissesTheGapOfALoweredCursor`.
