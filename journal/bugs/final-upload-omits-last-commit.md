# The final upload omitted the last commit

`TestRestoreStopsTheFormerServiceAndKeepsItsLastCommits` failed once with the race detector: the restored service had 6 of 7 acknowledged commits.
The first guess was a stall that let the restore write its fence before the former service had uploaded. But 7 commits at 5 ms each mean that the
former service stopped at once, with 1.5 s left.

**Cause.** `publishBatch` recorded the applied position inside `updateRaft`, which does nothing once Raft has stopped, and then acknowledged the batch in
any case. The final upload ends at the applied position. So a batch that was in the state machine when the member stopped was acknowledged and not archived,
after a clean shutdown too. The same stale position was the start of the next batch of a member that suspends Raft to restore its group.

| Option | Result |
|---|---|
| Answer `ErrOutcomeUnknown` for that batch | Its events are published already, so a relay could have a commit that the archive lacks. |
| Let the final upload read the position from the store | Leaves the stale position for the next batch. |
| **Record the position whether or not Raft runs** | Chosen, also for an installed snapshot. It takes the same mutex once, as before. |

**A second loss**, found by reading: the final upload gave up if its segment existed. A request that the shutdown has canceled can still create it, and so can
the final upload of an earlier leader. It now finds the end again.

`finalupload_test.go` forces both schedules, and each of its cases fails without the change. With a build that sleeps before 2% of the acquisitions of the group's
mutexes, mostly for up to 3 ms, the original test lacked exactly one commit in 11 of 120 runs without the first change, and passed 120 of 120 with it.

**The first guess was a second way to fail**, though not the observed one. After a pause of the whole machine, the restore's timer expired before the former service
could read the record. The wait for a lease now excludes pauses of its own process, as [other timeouts](../decisions/timeouts-and-pauses.md) do.

**What remains.** A restore waits one lease for the former service, and cannot tell a stalled one from a dead one. If that service stalls for longer, its last
second of commits is recovered only from relays and views, as after the loss of its disks.
