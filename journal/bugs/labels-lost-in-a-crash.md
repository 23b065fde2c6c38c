# A crash lost applied labels

Found by an independent, model-run test of reads.

## Symptom

A view got SIGKILL 15 s after it applied a `!takedown`, and restarted while the labeler was down. It showed the post again and
named the labeler as complete.

## Cause

Labels were committed without a sync, on the assumption that the stream would deliver them again. Pebble keeps such writes in the
process, and an unreachable labeler delivers nothing.

## Fix

Each batch of frames is verified first, and then stored with its cursor in one synced commit.

## Cost

One fsync for each batch of frames that changes something.

## Tests

`TestAppliedLabelsSurviveACrash`.
