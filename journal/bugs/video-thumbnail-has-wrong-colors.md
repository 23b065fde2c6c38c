# The thumbnail of a video had other colors and proportions than the video

Found by an independent, model-run test of media against Chromium.

## Symptom

(40, 180, 80) in BT.709 became (52, 201, 83). The comparison also showed that wide pixels were not stretched, and that wide primaries were ignored.

## Cause

ffmpeg wrote the samples unchanged into a JPEG, whose matrix is always BT.601.

## Fix

ffmpeg writes RGB with square pixels. A video that names no matrix is BT.709 from a coded height of 720, as in Chromium. Wide primaries and HDR are converted like those of an image.

## Cost

The first frame is decoded twice.

## Tests

`TestVideosLookAsInChromium`.

The playlist had a related fault: Chromium assumes BT.601 for a small video without a matrix in a file, but BT.709 in HLS. The copy of such H.264 now names
the matrix, without transcoding (`TestPlaylistNamesTheMatrixThatBrowsersAssumeForTheOriginal`).
