# Some images lost their orientation

Found by an independent, model-run review against the decoders' sources.

## Symptom

A JPEG with a fill byte before its Exif segment was sideways. The comparison with Chromium showed the same for a PNG with the chunk eXIf.

## Cause

The search for the segment ended at the first unexpected byte, and only JPEG was searched.

## Fix

The search skips what the decoder skips, and a PNG is searched too. Chromium ignores the orientation of a WebP, so the view does as well.

## Cost

None.

## Tests

`TestImagesLookAsInChromium`.
