# A busy leader read every seal from its relay

**Found by** a profile of `host-retry-storm`, in which that took 5.6% of the leader's time during the backlog.

**Cause.** A relay's cursor beyond the leader's last event is the sign of a [restore elsewhere](former-group-after-restore.md). But a relay
that reads from a follower also has one while the leader is slow to apply. That could repeat every 30 s.

**Fix.** The leader passes a read barrier, and compares again.

**Cost.** One barrier before a former group stops.

**Test.** `TestCommittedSeqCountsAsIssuedBeforeTheLeaderAppliesIt`. Two tests with a whole host passed without the fix, because blocking
the event log's files does not delay the application of a command.
