# A partition that became slow failed the reads of healthy ones

Found by a model-run review of changed tests.

## How it showed

With the former workload of `TestSlowPartitionLeavesTurnsToOtherReads`, 150 of 243 reads of the healthy partition were refused. A warm-up had been added to that test.

## Cause

The reads of a straggler are limited only after a second, so that a brief stall refuses none. Within that second they took every turn for fills.

## Fix

While over five eighths of the turns are in use and a partition is a straggler, a read that has waited 20 ms releases its turn. Up to 2.5 times the number of turns may wait so. Refusing those reads at once had been tried, and fails `TestBriefStallOfAPartitionRefusesNoRead`.

## Cost

A timer for each wait, only above that share of the turns.

## Test

`TestSuddenlySlowPartitionLeavesTurnsToOtherReads` has the former workload.
