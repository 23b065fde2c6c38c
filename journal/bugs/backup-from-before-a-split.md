# A backup from just before a split passed for current

Found by an independent, model-run test of the operator's tools.

## Symptom

A quiet view was backed up and split. Restored later, it showed a deleted post at a lower revision, and an account that had been taken down since.

## Cause

The partition's record ended at its last offset, which the backup contains. The later history and the later takedowns were its successors'.

## Fix

Before a retired partition hands its cursors to a successor, it records the offset after its last one, without host digests. Every earlier disk is then old, so it
withholds unconfirmed accounts and inherits the view's takedowns.

## Cost

A handover needs one write to the archive, which its successors needed to reach already. A split by an earlier release has left no such mark.

## Tests

`TestDiskFromJustBeforeAMoveIsOld`
