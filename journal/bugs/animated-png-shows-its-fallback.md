# An animated PNG was served as its fallback image

**Found by** a model-run comparison of a view's media with Chromium's display.

**Symptom.** The view served the image for decoders without animation, and Chromium shows the first frame.

**Cause.** `image/png` reads only `IDAT`.

**Fix.** The chunks of the first frame become a still PNG for the same decoder, as for WebP. The library's APNG decoder would hold every frame.

**Cost.** None.

**Test.** `TestImagesLookAsInChromium`, with `fallback.png`.
