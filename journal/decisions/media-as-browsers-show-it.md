# Media as browsers show it, within limits

## Problem

A view's copies differed from the originals in orientation, size and color, and one account could take its memory or its conversions.
To find the differences, 50 generated files and the view's copies were drawn in Chromium, and their sizes and four colors were compared.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Decoders | The JPEG decoder and the color management of `kovidgoyal/imaging`, which is pure Go. ffmpeg decodes a JPEG that it refuses. | ffmpeg for all images: it is optional, and a process escapes the scheduler. `jpegli` and `jpegn` were not available from the module proxy. The library's own `Decode` holds every frame, and uses all processors. |
| When colors are converted | After scaling, with a table of recent colors. | Without the table, a thumbnail of a synthetic photo of 3 megapixels with a profile took 536 to 635 ms. With it, 136 to 154 ms; before, 140 to 150 ms. A real photo has more colors, and lies between these. Without a profile: 113 to 127 ms, and 133 to 141 before. The machine was overloaded. |
| Rotation in HLS | Copy the two display matrices into the stream's header. | Transcoding takes about the video's duration, and portrait is the usual case. |
| ffmpeg's memory | `ulimit` in a shell that then executes ffmpeg, and a limit of declared frames for a quick refusal. | Checking tables alone misses other allocations. `prlimit` after the start has a race, and exists only on Linux. |
| Fairness | A weighted semaphore that charges time to hosts and accounts. | A second `Scheduler` does not charge a turn of a minute, which it takes for a pause. A `Budget` admits in arrival order when a job needs all of it. |

Cached files and ETags have a version, so an upgraded view converts again.

## Wrong guesses

- The library's JPEG decoder was expected to read progressive scans with restart markers. It has the same fault as Go's.
- A copied stream was expected to look like its original. Chromium assumes another matrix in HLS than in a file.
- Chromium applies the Exif orientation of a PNG, but not that of a WebP.

## Remaining differences

- The thumbnail of an HDR video had the library's tone mapping, up to 16 from Chromium's for HLG. It now has [a curve that fits Chromium's](../bugs/hdr-thumbnail-has-another-contrast.md).
- Full-range H.264 that names neither its primaries nor its transfer function was up to 25 from its original in HLS. Chromium ignored the range in both.
- A view without ffmpeg refuses a progressive JPEG of 4:2:0 with restart markers. In a scan of one component, both Go decoders count the restart interval in units of four luma blocks, instead of one.
  Go 1.26.8 and `imaging` 1.12.0 still do, and `jpegn` and `jpegli` were refused again by the module proxy. Dividing the interval in the file works only if it and the row's length are multiples of four, and removing the markers
  needs a Huffman decoder of our own. Neither was built.
