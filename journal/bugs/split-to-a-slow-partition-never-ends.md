# A split to a slow partition never ended

Found by an independent, model-run review of changed tests.

## Symptom

If a new partition applied changes more slowly than the old one received them, `partition split` [reported the lag](split-does-not-say-why-it-waits.md) forever. A script that waited for it hung.

## Cause

The command waited for a lag of 5 s without a limit.

## Fix

No handover can succeed then: the new partition would fall further behind after the old one had retired. Pausing the old one's ingestion would only move that failure to the readers.
The command now compares the lag every 10 minutes, and fails with both numbers and the remedy if it has not fallen. The old partition goes on serving, and a later call resumes.

## Cost

An overload that lasts for most of such an interval also ends the command. It must then be run again.

## Test

`TestHandoverFailsOnlyIfTheSuccessorsDoNotGainOnTheSource`, which covers the decision in virtual time. No test runs the command for 10 minutes.
