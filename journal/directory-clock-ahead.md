# A directory leader's clock closes every recovery window

## Found by

The journal recorded it, from reading.

## Symptom

A member that started with a clock more than 72 hours ahead, and became the leader, refused every recovery. Its timestamps also
stayed in the log, where they never decrease.

## Cause

The clock was compared only with the monotonic clock of the same process.

## Fix

Members announce their wall clocks. A leader that is more than a minute ahead of the lower median uses that median. A single node
has nothing to compare its clock with, because a directory that was off for a week looks the same.

## Cost

One field in announcements, which earlier releases ignore. With one of three members down, the earlier of the two clocks counts.

## Tests

`TestLeaderWhoseClockIsAheadClosesNoRecoveryWindow`

Its first version restarted the leader until the member with the wrong clock won an election, which failed by chance. Now all
members start ahead, and the followers' clocks are corrected. Changing only the leader's clock would not test this fix, because a
running member ignores a step.

`TestKnownIssueSingleDirectoryWhoseClockIsAheadClosesRecoveryWindows` shows the case of a single node. Distrusting a jump at the start
would keep windows open after a real outage, which `TestRecoveryWindowSurvivesClockSteps` forbids. Relays could supply their clocks, but
anyone can register one, and a relay whose clock is behind would then reopen windows. That was not built.
