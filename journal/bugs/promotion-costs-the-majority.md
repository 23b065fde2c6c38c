# A new voter that failed cost its group the majority

Found by an independent, model-run test of the operator's tools, and an earlier one of the manual's procedures.

## Symptom

A spare replaced one of three members, and failed before the dead one was removed. The two healthy members then had no leader. `member add` made a voter of an
indexer with other `--slots`, which had exited on its snapshot, so a partition of one member stopped.

## Cause

The leader promoted first, which raised the quorum from 2 to 3 for up to 5 s. And an acknowledged index counted as proof that the learner works.

## Fix

- A spare is promoted only into an even number of voters, so its promotion never raises the quorum. The dead voter is removed first, once the spare has caught up.
- Every promotion needs an answer from the learner, an election timeout after it has caught up.
- Members report the flags that must agree, which for an indexer are its slots and collections. `member add` refuses other ones, and a spare with other ones exits at once.

A joint change would also do, but the stored membership and earlier releases know only single changes.

## Cost

A promotion takes one election timeout longer. For that time a group of three has two voters, so a return of the dead member would not help against a second failure.
`member add` to an odd number of voters still raises the quorum, as it must.

## Tests

`TestNoPromotionRaisesTheQuorum`, `TestSpareThatFailsAfterItsPromotionLeavesAMajority`, `TestLearnerThatExitsAfterItsSnapshotIsNotPromoted`,
`TestMemberWithOtherSharedFlagsIsNotAdded`, `TestSpareWithOtherSharedFlagsExits`. `TestStepsOfAReplacement` has the new order.
