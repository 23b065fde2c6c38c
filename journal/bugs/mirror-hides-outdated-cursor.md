# A mirror dropped its relay's OutdatedCursor

Found by an independent, model-run test of relays and ingestion.

## Symptom

After the relay had returned on an old disk, the mirror's subscribers got commits twice and missed a deactivation, without a notice.

## Cause

The mirror discarded every `#info` frame, and emptied its log only if the relay had trimmed its cursor.

## Fix

On that notice the mirror trims its log through the next number, which no event has. Every earlier cursor then gets `OutdatedCursor`. Storing the notice as an event would have kept the log, but an event belongs to one slot and needs a sequence number.

## Cost

After its relay has lost events, a mirror retains nothing from before.

## Tests

`TestMirrorPassesOnTheOutdatedCursorOfItsRelay`.
