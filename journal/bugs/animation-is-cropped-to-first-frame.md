# An animation was cropped to the rectangle of its first frame

Found by an independent, model-run test of media against Chromium.

## Symptom

A GIF or WebP of 320 by 200 pixels with a transparent margin became 40 by 40.

## Cause

Encoders store only the opaque rectangle and its offset. The scaler used the bounds of that frame.

## Fix

The scaler reads the canvas, which is transparent outside the frame. Both count toward the limit of pixels.

## Cost

None.

## Tests

`TestFirstFrameKeepsItsOffsetOnTheCanvas`.
