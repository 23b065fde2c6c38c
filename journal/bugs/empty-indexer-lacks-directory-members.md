# An indexer with a new disk knew only the directory member that was down

## Who found it

An independent, model-run test of the documented promises.

## How it showed

The member was ready, and stopped its partition when it became the leader.

## Cause

Only the member at the directory's URL names the others, and that list was on the lost disk.

## Fix

The leader stores the list in the partition's checkpoint, and a member that has not reached the directory reads it there.

## Cost

One command when the directory's members change.

## Test

`TestMemberWithAnEmptyDiskLearnsTheDirectorysMembersFromItsGroup` in `internal/view/indexer`.
