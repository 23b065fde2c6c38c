# The thumbnail of an HDR video had another contrast than in Chromium

**Found by** a model-run comparison of a view's media with Chromium's display.

**Symptom.** An HLG gray that Chromium draws as 29 was over 8 away, and PQ colors much further.

**Cause.** The color library has another tone mapping.

**Fix.** `resize/hdr.go` applies the EOTFs of BT.2100 and a curve that fits Chromium 156: half of the light up to 203 cd/m², and then a quadratic curve to 1,000 cd/m². It also applies to a PNG with such code points. Of 96 colors for each of HLG and PQ, drawn to a canvas, none was more than 2 away for the same RGB signal. From the same video, saturated colors differed by up to 28, because Chromium's conversion from YUV gave less blue. A screenshot was no reference: without a GPU, Chromium shows the raw signal. A peak luminance in the file is ignored.

**Cost.** The cached files of a view are converted again.

**Test.** `TestHDRFramesLookAsInChromium`.
