# An overload postponed the repair of a withheld commit by 30 minutes

**Found by** reasoning about [the deadline for streams](../decisions/deadline-for-streams.md). It was a known issue without a test.

**Cause.** While valid commits overload a view, the deadline runs 15 times as slowly, and a busy reader restarts the other timeouts. That applied even if the view was reading
*later* commits from that stream, so that its own backlog could not explain the missing one.

**Fix.** A second deadline ignores the overload. After it, a stream that has passed the commit in any host's commits is no longer waited for, and neither is a repair's target that a relay keeps announcing.

**A second fix.** The reader did not have to stay busy. One busy tick in 10 s restarted the relay's timeouts, so short bursts beside any backlog still gained 30 minutes. Each relay now has a third deadline, which stops only
for the ticks in which its reader is busy. So a relay has 2 minutes of the view's idle time in all. It costs 15 kB for each relay. An honest relay that leaves the reader idle for that long in one backlog is now overtaken by fetches, as P5 allows.

**What is still open** (`TestKnownIssueFloodThatSaturatesTheReaderPostponesARepair`). If every relay keeps the view's reader busy with valid commits that are *older* than the missing one, the view's inputs are those of an honest backlog, up to the moment at which
the commit would arrive. `TestOverloadedEngineFetchesNothingThatItsRelaysHaveYetToDeliver` is that history with an honest ending. Any rule that fetches after 2 minutes in one case does so in the other, for every
active account at once. One honest relay ends the wait at the view's real lag, because each relay has its own share of the memory budget.

Options that do not help: asking the relay for its log's end, or scanning ahead on a second connection, since the relay chooses both answers; and slowing the deadline only for hosts whose commits arrive, since it can feed those slowly.
A bounded rate of fetches after 2 minutes would fetch undamaged repositories in every long catch-up, and a flood of many accounts would still put the withheld commit last.
Making the relay prove the commit by delivering it out of order does defeat a lie, but a standard relay has no such method. It would not help with a Mumble relay either: a view whose reader is over 2 minutes behind lacks
a commit of nearly every active account, so those proofs are the backlog again, and the withheld one can be the last of them.

A later attempt let a relay's time expire after 2 minutes whatever the backlog, which is what any bounded rate does for one account. The withheld commit was repaired in time, and
`TestOverloadedEngineFetchesNothingThatItsRelaysHaveYetToDeliver` failed with one fetch of an undamaged repository. It was not kept.

**Tests.** `TestOverloadDoesNotPostponeTheRepairOfACommitThatTheStreamsHaveOvertaken`, `TestBurstsOfOlderCommitsDoNotPostponeARepair`.
