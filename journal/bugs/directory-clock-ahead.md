# A directory leader's clock closes every recovery window

## Found by

The journal recorded it, from reading.

## Symptom

A member that started with a clock more than 72 hours ahead, and became the leader, refused every recovery. Its timestamps also
stayed in the log, where they never decrease.

## Cause

The clock was compared only with the monotonic clock of the same process.

## Fix

Members announce their wall clocks. A leader that is more than a minute ahead of the lower median uses that median.

To a single node, a wrong clock looks like a long outage. If its clock is over an hour after its last entry, it reads the `Date` of each
`--relay`. While all that answer are over an hour behind it, it refuses operations with 503, so no timestamp is stored. A relay whose
clock precedes the last entry is ignored. It does not adopt their time, since a relay could then backdate a thief's operation.

## Cost

One field in announcements, which earlier releases ignore. With one of three members down, the earlier of the two clocks counts.
If the only relay of a single node has a wrong clock, operations can be refused until that is corrected. A silent relay delays the first by 2 s.

## Tests

`TestSingleDirectoryWhoseClockIsAheadOfItsRelayClosesNoRecoveryWindow`, `TestLeaderWhoseClockIsAheadClosesNoRecoveryWindow`

The latter's first version restarted the leader until the member with the wrong clock won an election, which failed by chance. Now all
members start ahead, and the followers' clocks are corrected. Changing only the leader's clock would not test this fix, because a
running member ignores a step.

`TestKnownIssueSingleDirectoryWhoseClockIsAheadClosesRecoveryWindows` shows a single node without a relay. Distrusting a jump at the start
would keep windows open after a real outage, which `TestRecoveryWindowSurvivesClockSteps` forbids.
