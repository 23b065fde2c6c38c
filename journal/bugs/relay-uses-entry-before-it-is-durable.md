# A relay uses a directory entry before it is durable

## Found by

An independent, model-run test of operations.

## Symptom

A relay published the first post of a new account. It and the directory were killed within a second, and the directory was
restored. The identity was lost, and in half of the runs the relay never became ready.

## Cause

The relay's copy of the log was synced once a second, while the events and the cursor that depended on it were synced at once.

## Fix

A relay syncs a page with new entries before its barrier passes. So does a view while none of its relays keeps up.

## Cost

One fsync in each barrier of a relay that brings new entries.

## Tests

`TestCopyIsDurableWhenItsBarrierPasses`
