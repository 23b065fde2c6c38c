# A view applied two PNG chunks that Chromium ignores

**Found by** an independent, model-run comparison of 29 generated PNG files in Chromium with their thumbnails from a view.

**Symptom.** A file whose `acTL` counts no frames got the thumbnail of a frame that Chromium never shows. A file whose `cICP` has the narrow range got other colors: 221,128,85 instead of 150,130,110.

**Cause.** [The choice of the first frame](animated-png-shows-its-fallback.md) did not read the count, and nothing read the range.

**Fix.** Both chunks are ignored, as in Chromium.

**Cost.** None.

**Test.** `TestPNGChunksThatChromiumIgnoresHaveNoEffect`.
