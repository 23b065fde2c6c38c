# A snapshot or an absent member prolongs deleted data

## Found by

Independent, model-run tests of hosts and of operations.

## Symptom

A member that installed a snapshot kept a deleted account's events for a whole further retention age. While a member was absent,
the others erased only the first deleted account from their stores.

## Cause

A file of events is as old as its modification time, which a snapshot did not carry. One loop erased the store and then waited,
for up to an hour, to erase the Raft log.

## Fix

A snapshot's header lists the age of each file, and the receiver ends and backdates its files at the same events. Recovery after a
crash keeps a file's time too. The erasure keeps a list of passes that wait for the Raft log, and starts new ones meanwhile.

## Cost

One fsync per file of the sender during a snapshot. Earlier releases ignore the ages, and send none.

## Tests

`TestSnapshotKeepsTheAgeOfEvents`, `TestAbsentMemberDelaysNoErasureOfTheStore`
