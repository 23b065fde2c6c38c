# Replays of a stream competed with commits as equals

**Found by** an independent, model-run test of the limits under stress. 900 subscriptions with `cursor=0&slots=0-0` raised a host's write latency from 4 ms to over 3 s. 32 Jetstream replays raised a view's read latency from 2 ms to 1 to 2 s.

**Cause.** `subscribeRepos` and `getFrames` read the log without a turn. A view decoded every batch of a subscriber in the live class, as the tenant of its own cache, and filtered and encoded it without a turn.

**Fix.** Each of those steps takes a turn of its client. Events from before the subscription are bulk work. [The decision](../decisions/work-of-clients.md) has the mechanism.

**Cost.** A subscriber of `subscribeRepos` that has caught up takes no turn. Any other takes one for each batch. On a saturated host or view a replay gets only the background's share. [On a relay that was too little](replays-starve-on-a-saturated-relay.md).

**Tests.** `TestReplayWaitsForItsTurnAndHoldsNoneWhileItsSubscriberStalls`, `TestRequestedFramesWaitForTheirTurn`, `TestReplayThatMatchesNothingRunsAsBulkWork`.
