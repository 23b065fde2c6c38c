# A video of 8.5 KB took ffmpeg to 2.1 GB

Found by an independent, model-run test of moderation and abuse.

## Symptom

One request for the thumbnail of an MP4 whose three tracks each declared 30 million samples.

## Cause

ffmpeg allocates for each declared sample, and its process had no limit of memory.

## Fix

Each process starts with a limit of 640 MiB of data, whatever makes it allocate. A video that declares over 2 million frames is refused before ffmpeg starts.

## Cost

ffmpeg is started through `/bin/sh`. A video whose decoding needs more memory has no thumbnail.

## Tests

`TestFFmpegStartsWithItsLimits`, `TestVideoIsValidated`.
