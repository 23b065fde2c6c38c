# The fifth attempt of an overtaken request undid a later write

**Found by** the developer of [the earlier fix](abandoned-request-undoes-account-change.md), who left it as a known issue.

**Symptom.** A request that later writes had overtaken four times was executed without a condition. If its client abandoned that
attempt and wrote again, it undid that write.

**Cause.** The condition was a seq. A write that changes nothing emits no event, so on an idle host no later attempt could satisfy it.
Of N concurrent requests, only one per round could.

**Fix.** Every attempt has a condition.

- A refusal carries a ticket from a logical clock in the leader's memory, which also counts writes that change nothing. The receiving
  member checks its client, and returns the ticket at once. A ticket is valid in one process and term.
- A change is stamped with its request's first ticket, so the retries of a burst do not overtake each other indefinitely.
- The third refusal reserves the account: later requests wait until that request has run, for at most 1 s per reservation.

**Rejected.** Only removing the limit refuses writes on an idle host. Tickets without the reservation let a session that changes its
preferences continuously prevent its own takedown, or a change of the password.

**The same mistake elsewhere**, found by reading. A write was stamped with the leader's seq at its arrival, which can be below
a follower's: it is now stamped again once applied. An activation was checked only before it read the directory, so it undid a
deactivation during that read.

**Cost.** Under load, a second map update per write, and up to 4 MB more. With 24 closed-loop writers of one record and of one account's
preferences at three members, 2,400 requests took 2.9 attempts on average and at most 8. Each attempt
[counted toward the rate limit](attempts-consume-rate-limit.md). The 32nd refusal is a 503.

**Tests.** `TestFifthAttemptOfAnOvertakenRequestDoesNotUndoALaterWrite`, `TestContinuousChangesDoNotStarveARequest`,
`TestWriteAtALaggingLeaderOvertakesAnEarlierRequest`, `TestDeactivationOvertakesAnActivationThatWaitsForTheDirectory`.
`TestConflictingRequestsAtEveryMemberAllSucceed` guards the availability.
