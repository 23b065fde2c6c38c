# A survivor and a backup answer from a state that may be old

## Found by

Independent, model-run tests of client histories and of operations.

## Symptom

While two lost disks were replaced, reads that waited at the third member returned a deleted post. `mumble backup` of a host that
waited for its relay succeeded, and replaced a complete file with an outdated one.

## Cause

A host checked its continuity only before the read barrier. The empty members that completed the barrier were the ones that
brought the suspicion. A backup did not check it at all.

## Fix

Both check before and after the barrier, as the directory already did. The backup of any role is refused with 503 until the state
is current.

## Cost

One atomic load per read. A recovering node cannot be backed up.

## Tests

`TestSurvivorOfALostMajorityAnswersNoWaitingRead`, `TestBackupOfAStateThatMayBeOldIsRefused`
