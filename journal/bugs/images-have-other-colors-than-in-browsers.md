# Images had other colors than in a browser

Found by an independent, model-run review against the decoders' sources.

## Symptom

A lossy WebP had 16 for black and 235 for white. A photo in Display P3 or Adobe RGB was pale.

## Cause

The WebP decoder returns limited-range samples in a full-range type. The conversion dropped ICC profiles and the PNG chunks cICP and gAMA without applying them.

## Fix

The samples are expanded, and the scaled pixels are converted to sRGB with `kovidgoyal/imaging`.

## Cost

An image with a profile takes longer; see [the decision](../decisions/media-as-browsers-show-it.md).

## Tests

`TestImagesLookAsInChromium`, whose expected colors were read from Chromium.
