# A split or move put deleted accounts into the successor's Raft log

## Who found it

An independent, model-run test of recorded requests.

## How it showed

After `partition move`, the successor's Raft log had the records of an account that was deleted earlier, beyond the feed's retention.

## Cause

A successor copies its source's retained changes through Raft. The account's purge preceded the copy, so nothing started an erasure.

## Fix

The activation of a successor that has copied changes marks one key for erasure, which removes all earlier commands from its Raft log.

## Cost

One erasure pass for each successor. A member that is absent for the following hour needs a snapshot. The records are still in
the Raft log while the import runs.

## Test

`TestMoveLeavesNoDeletedAccountInTheSuccessorsRaftLog` in `internal/view/indexer`.
