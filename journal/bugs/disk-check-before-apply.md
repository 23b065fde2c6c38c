# A leader took its follower's event for a lost one

**Found by** an independent, model-run review of deleted tests.

**Symptom.** By reading: a relay can have an event from a follower before the leader has applied it. The check of the disk then began a needless comparison.

**Cause.** It compared the relay's sequence number with the applied one, without a read barrier.

**Fix.** It passes a barrier before it concludes that a relay is ahead.

**Cost.** None unless a relay is ahead.

**Tests.** `TestCommittedSeqCountsAsIssuedBeforeTheLeaderAppliesIt`.
