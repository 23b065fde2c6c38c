# A restarted view fetched repositories whose commits its relay retained

**Found by** an independent, model-run test of the fix in [restart-discards-spooled-backlog.md](restart-discards-spooled-backlog.md), which caused it.

**Symptom.** If its subscription took over 300 ms to deliver, a restarted view fetched each backlogged repository from its host.

**Cause.** The spool may have only the newest frames of a queue. They were verified at once, and opened a gap before the relay had repeated the earlier ones.

**Fix.** Restored frames wait until their relay has repeated the last of them or has lost the cursor, for at most 5 s.

**Cost.** If that relay is down, the backlogged accounts resume 5 s later. After a longer outage, a gap before the restored frames is still repaired from the host.

**Test.** `TestRestoredFramesWaitForADelayedSubscription`.

**Open, not attempted.** The same test found that the successors of a split inherit the cursors without the spool, like a new leader
(`TestKnownIssueNewLeaderLacksASpooledBacklog`).

`TestKnownIssueRestartDuringARelayOutageFetchesASpooledBacklog` shows the longer outage. An account's later commits also queue behind its restored frames,
so a forged one whose seq never arrives delays them by the whole wait (`TestKnownIssueForgedFrameInARestoredSpoolDelaysValidCommits`, in simulation only).
No commit is lost in either case.

**Failed attempt.** Starting the 5 s at the relay's first commit passes the test of the longer outage. But repairs wait for deferred frames, so with relays that stayed silent
the backlogged accounts were still stale after five simulated minutes. The present code fetches them from their hosts, which is the lesser cost.
