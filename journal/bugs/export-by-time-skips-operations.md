# The export by time skips operations

## Found by

An independent, model-run test of hosts and the directory.

## Symptom

A consumer that polled `/export` with the timestamp of its last entry missed 2 to 3% of concurrent sign-ups.

## Cause

A later entry could get the millisecond of one that had been exported. A page also ended inside a millisecond that had more
entries than `count`.

## Fix

The leader assigns timestamps in the order of its proposals. Before it exports the last millisecond, it closes it to new
submissions and waits for those in progress. A new leader starts after the last entry's millisecond. A page holds whole
milliseconds, of at most 64 entries.

## Alternatives and mistakes

A distinct millisecond for each entry runs [hours ahead](../decisions/directory-timestamps.md) in a bulk load. Hiding the last millisecond
would hide acknowledged operations of an idle directory.

## Cost

This form of the export is forwarded to the leader, and a page can exceed a small `count`. The replicated commands are unchanged,
so the fix applies as soon as the leader is upgraded.

## Tests

`TestExportByTimeSkipsNoEntryOfASharedMillisecond`
