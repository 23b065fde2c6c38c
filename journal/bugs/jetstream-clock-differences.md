# A clock difference made a Jetstream cursor skip events

Found by a model-run review of the code.

## Symptom

A query node whose clock was behind took a recent cursor as a future one, and started at the live end. A new leader whose clock
was behind gave changes times below a watermark of its predecessor.

## Cause

Both compared times of different clocks.

## Fix

The feeds start at the cursor whatever the node's clock says. A new leader starts its time above the last watermark that it heard
of, plus the time since.

## Alternatives and limits

If a clock was more than a minute ahead, the time still steps back. Otherwise the stream would stop until that time. See
[jetstream-after-a-clock-step-or-a-rebuild.md](jetstream-after-a-clock-step-or-a-rebuild.md).

## Cost

None.

## Tests

`TestJetstreamResumesAtACursorThatIsAheadOfTheNodesClock`, `TestNewLeaderWhoseClockIsBehindContinuesAfterTheWatermark`.
