# Valid images were refused

Found by an independent, model-run test of media against Chromium.

## Symptom

422 for a JPEG with unequal chroma sampling, without its end marker, or with progressive scans of 4:2:0 and restart markers, and for a WebP with an alpha flag but no alpha chunk.

## Cause

Go's decoders are stricter than browsers. They also count the restart interval of a scan of one component in the wrong unit.

## Fix

The JPEG decoder is that of `kovidgoyal/imaging`, and gets an end marker in any case. The header of a WebP is rebuilt from its chunks. ffmpeg decodes a JPEG that is still refused.

## Cost

A view without ffmpeg still refuses the progressive form.

## Tests

`TestImagesLookAsInChromium`, `TestJPEGNeedsNoEndMarker`, `TestProgressiveJPEGWithRestartMarkersIsServed`.
