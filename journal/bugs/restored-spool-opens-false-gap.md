# A restarted view fetched repositories whose commits its relay retained

**Found by** an independent, model-run test of the fix in [restart-discards-spooled-backlog.md](restart-discards-spooled-backlog.md), which caused it.

**Symptom.** If its subscription took over 300 ms to deliver, a restarted view fetched each backlogged repository from its host.

**Cause.** The spool may have only the newest frames of a queue. They were verified at once, and opened a gap before the relay had repeated the earlier ones.

**Fix.** Restored frames wait until their relay has repeated the last of them or has lost the cursor, for at most 5 s.

**Cost.** If that relay is down, the backlogged accounts resume 5 s later. After a longer outage, a gap before the restored frames is still repaired from the host.

**Test.** `TestRestoredFramesWaitForADelayedSubscription`.

**Open, not attempted.** The same test found that the successors of a split inherit the cursors without the spool, like a new leader
(`TestKnownIssueNewLeaderLacksASpooledBacklog`).

That limit of 5 s had two faults. A longer outage still caused the fetches. And an account's later commits queue behind its restored frames, so a forged one whose seq
never arrives delayed them by the whole wait, which is why the limit could not simply be raised.

**Second fix.** The wait also ends once any relay has repeated its whole backlog, because that includes the earlier frames. A lying relay then delays nothing
(`TestForgedFrameInARestoredSpoolDelaysNoValidCommit`), and the limit applies only while every relay is down, so it is now the 90 s that any announced frame may take.

**No fix** exists for a backlog beyond both the spool and the relays' retention: only the hosts have those commits. Keeping a relay's log for its slowest subscriber would let anyone fill its disk.

**Failed attempt.** Starting the 5 s at the relay's first commit passes the test of the longer outage. But repairs wait for deferred frames, so with relays that stayed silent
the backlogged accounts were still stale after five simulated minutes. The present code fetches them after the limit from their hosts, which is the lesser cost.
