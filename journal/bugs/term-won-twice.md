# A member wins one term twice

## Found by

An independent, model-run test of leads from reading the replication code.

## Symptom

A follower whose fsync was blocked won an election and crashed. It restarted without peers and won the same term again. The former
leader then kept entries with the same term and index as different acknowledged ones, and answered from them.

## Cause

With asynchronous storage writes, etcd's Raft sends vote requests at once and delays only the candidate's own vote. The votes of
the two other members are a majority without it, so a member could lead a term that its disk did not have.

## Fix

`deferVoteRequests` attaches the requests to the write of the new term, so they leave after its fsync. A member with a witness now
also waits for a majority's answers before it starts Raft.

## Alternatives and mistakes

Counting the answers only after the fsync would keep the overlap. It was not built: a blocked candidate would still take the
others' votes in each term, and a request could name entries that a crash then loses.

The first version of the fix let the election timeout run during the candidate's fsync. An independent, model-run check then showed that
disks with an fsync of 450 ms elected nobody in 45 s. The timeout and the lifetime of votes now start when the requests leave
(`TestDisksThatTakeAnElectionTimeoutToSyncElectALeader`).

## Cost

An election takes one more fsync, because the candidate's and the voters' no longer overlap. No change of format or protocol.

## Tests

`TestCandidateRequestsNoVoteBeforeItsTermIsDurable`
