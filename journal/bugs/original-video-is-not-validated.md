# `video.mp4` served files that were no MP4

Found by an independent, model-run test of media against the manual.

## Symptom

A transport stream got 200 with the type `video/mp4`.

## Cause

Only the size and the CID were checked.

## Fix

A download must have a movie box with a video track. That needs no ffmpeg.

## Cost

A few dozen small reads for each download.

## Tests

`TestVideoIsValidated`, `TestOriginalThatIsNoMP4IsRefused`.
