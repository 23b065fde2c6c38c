# Resized images and video from the view

## Problem

Readers fetched each original image from its author's host. A thumbnail had 1 MB, failed with that host, was not checked against its CID,
and outlived a view's takedown. A video's `playlist` was the MP4 itself, which hls.js refuses.

## Design

| Decision | Reason |
|---|---|
| The URL names the record, not only the blob | The view needs no index of blobs on its main path, and a deletion or takedown of the record ends the URL. |
| Conversion runs in the process, as bulk work that yields, on at most a quarter of the processors | A subprocess would escape the scheduler that protects reads. |
| An area-average scaler | The filters of `x/image/draw` hold 32 bytes for each pixel of an intermediate image, and cannot be interrupted. |
| A request for a cached file asks the host again after 30 s | A host's takedown of a blob has no event. |
| ffmpeg only remuxes, and is optional | No transcoding on a query node. A remuxer in Go was considered and not built: it would have to handle fragmented input, edit lists and hostile sample tables. |

## Measurements

Synthetic noisy photos, one view with 4 reserved processors, over HTTP, one run.

| Input | Output | First request | From the cache |
|---|---|---|---|
| JPEG of 3 megapixels and 1.28 MB | 90 KB | 315 ms | 1 to 11 ms, for all rows |
| JPEG of 12 megapixels and 1.31 MB | 63 KB | 695 ms | |
| PNG of 400 megapixels and 389 KB | 422 | 10 ms | |
| 30 s of H.264 and AAC | Playlist; poster | 144 ms; 152 ms | |

`getAuthorFeed` at 250 a second, open loop, alternately without and with 30 waiting conversions, three times each. The times include a Node.js client, which has a floor of several milliseconds at p99.

| Setup | p99 without, ms | p99 with, ms |
|---|---|---|
| One conversion for each processor; every process on the same 4 (closed loop, 40 conversions) | 2.2 to 4.9 | 7.4 to 8.0 |
| A quarter of the processors; every process on the same 4 | 7.3 to 8.6 | 11.7 to 13.8 |
| A quarter of the processors; the view alone on 4 | 7.1 to 10.8 | 7.6 to 9.4 |

The median changed by under 0.2 ms in each. The rise appears only when the client and the host share the view's processors.

## Failures and wrong guesses

- The first run in hls.js ended with `manifestLoadError`. The same error appears when Playwright's `page.route` supplies the player's page: Chromium then counts the page as public,
  and refuses its request to a loopback address. With the same view and video, a page from a real server plays and seeks, so the test has one.
- The check with the host first had a timeout of 500 ms, to bound the reader's wait. A takedown at a host that took longer never arrived. The check now continues after the reader has left.
- The decoder of WebP refuses animations, which browsers had shown from the host. Their first frame is now rewrapped as a still image.

## What stands in the way

A query node converts about 3 photos a second for every 4 processors, with Go's codecs. A view with many new images needs a CDN in front (`--media-url`), because each query node converts its own copy.
The first request for a playlist waits for the whole video, since its CID can be checked only then.
