# A portrait video played sideways from its playlist

Found by an independent, model-run review against ffmpeg's behavior.

## Symptom

The stream had 320 by 180 pixels under an upright thumbnail.

## Cause

The HLS muxer of ffmpeg 5.1 does not pass on the display matrix.

## Fix

The matrices of the movie and the track are copied into the stream's header. Nothing is transcoded.

## Cost

72 bytes are copied.

## Tests

`TestVideosLookAsInChromium`.
