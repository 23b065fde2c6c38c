# An erasure that checks its result

## Problem

`TestTextOfADeletedAccountLeavesEveryFile` failed in two of three runs of its package with the race detector: after 60 s the text was still in a table.
The suspects were a snapshot that is open during the compaction, a later flush, and keys in file bounds. **None of them was the cause.**

## What was found

Alone, the test passed more than 60 times, also on one processor, with a flush every millisecond, and with 400 ms between the steps of the purge.
It failed with 24 copies in one process, all 24 times. The store then had no erasure mark and an active account: the deletion was still being applied.
Every applier was in `debug.Stack`, which Pebble calls for each table iterator when the race detector is on, and which takes a lock of the whole process.
The removal of a like or a follow opened an iterator whenever its account had any duplicate at all.

| | 24 copies with the race detector |
|---|---|
| Before | 24 time out after 60 s |
| A Bloom filter of the groups that have duplicates | Still time out: nearly all records of this test are duplicates |
| Also one iterator for each account | All pass, in 19 s together |

Both changes stay. The first is the one that helps an ordinary account with one repeated like.

## Leaks that the search found

| Where the text stayed | Fix |
|---|---|
| The file of a virtual table, which an ingestion leaves. It keeps keys outside of the table's bounds, so no compaction of their range touches it. | `RewriteRanges` lists the files that may have a value, including those of all virtual tables, and compacts until the store uses none of them. |
| The redo record of a branch, if a flush divided its transaction | Each pass includes the redo records. |
| The bundle and the deferred list changes of a backfill, if the member stopped before it had compacted them | Their ranges are marked too. |

The first two have tests that failed without the fix. The third was found by reading.
