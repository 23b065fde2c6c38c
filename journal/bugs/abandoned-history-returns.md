# A disk from before a lost majority serves the abandoned history

## Found by

Independent, model-run tests of client histories and of operations.

## Symptom

After a group had recovered from the loss of two disks, one member started from a copy of its lost disk. It answered from the
abandoned history, and the leader counted it as a copy of new writes, one of which was then lost.

## Cause

Raft confirms any append below a follower's commit index without comparing it. The recovered group also reused the abandoned
terms, so equal terms and indexes no longer implied equal entries.

## Fix

A suspected rollback raises the term to a new epoch of 2^20 terms, which the wall clock numbers unless it is behind the terms. The replicated membership records the two entries around each
such boundary. Terms never decrease along a log, so one comparison shows whether a committed entry can be in that history. A
member checks its own in the poll, in each announcement, append and snapshot, and exits with the remedy. The others ignore its
answers.

A member stores the last committed entry before it writes events, so that the comparison covers those too.

## Alternatives and mistakes

All reasoned only. A new group ID at each suspicion rejects a healthy member that is slower than the others after a power loss. A
boundary chosen by the suspecting member can be outdated when it arrives, and would stop healthy members. Dropping unverifiable
appends deadlocks a follower whose acknowledgement was lost. Replacing the disk automatically would destroy the only copy of the
abandoned writes.

An independent, model-run check broke the first version twice. It numbered epochs consecutively, so a rollback of all disks to before a
reboot reused one (`TestRecoveryFromOldDisksReusesNoTermRange`). And only an idle member stored its commit index, so a disk could keep the
event of one abandoned entry (`TestDiskWithOnlyAnAbandonedEventIsRefused`).

## Cost

Terms become large, and the membership grows by two entry IDs for each reboot of a majority. Each write of the event log in a
group takes one more small fsync, which no request waits for. Such a reboot can need one more
election timeout. Earlier releases accept the terms and ignore the new fields; they neither start an epoch nor check one. The
operator must empty the refused directory.

## Tests

`TestDiskWithAnAbandonedHistoryIsRefused`; `TestOldDiskFromBeforeARebootOfTheGroupCatchesUp` shows that an ordinary old disk still
works.
