# A video with PCM audio had no playlist

Found by an independent, model-run review against ffmpeg's behavior.

## Symptom

The playlist gave 422, as it did for any failure of ffmpeg, such as a full disk.

## Cause

Every audio codec was copied, and the muxer refuses some. Every exit status counted as bad input.

## Fix

Audio other than AAC and Opus is transcoded to AAC, while the video is copied. A full disk and a killed or missing ffmpeg give 503.

## Cost

Such a video waits for the one transcoding process.

## Tests

`TestVideosLookAsInChromium`, `TestOnlyFailuresOfTheBlobAreContentErrors`.
