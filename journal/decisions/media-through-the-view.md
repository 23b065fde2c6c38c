# Resized images and video from the view: built, and not in use

## Problem

Readers fetch each original image from its author's host, which is slow, and fails with that host.

## Design

The commit "Serve resized images and HLS video from the view" (748240a4) has all of it, with its page of the manual. It is in main's history, and not in its tree.

| Decision | Reason |
|---|---|
| The URL names the record, not only the blob | The view needs no index of blobs on its main path, and a deletion or takedown of the record ends the URL. |
| Conversion runs in the process, as bulk work that yields | A subprocess would escape the scheduler that protects reads. |
| An area-average scaler | In place of `x/image/draw` |
| The cache asks the host again every 30 s | A host's takedown of a blob has no event. |
| ffmpeg only remuxes | No transcoding on a query node |

## Measurements

One run, with every process on the same 4 processors. A photo of 658 KB became 83 KB in 281 ms, and came from the cache in 3.5 ms. One of 12 megapixels became 80 KB in 727 ms.
**With 40 concurrent conversions, the p99 of feed reads rose from 2.2-4.9 ms to 7.4-8.0 ms.** Conversions were then limited to a quarter of the processors, which was not measured.

## Why it is not in use

It changes the URLs in every response, and the browser's tests and the comparison with the reference did not finish on it. The only run in hls.js failed with `manifestLoadError`, possibly because of the test's page.
