# A PNG with the transfer function of video was too bright

Found by an independent, model-run test of the fixes of media against Chromium. The support for color profiles caused it, and no release has it.

## Symptom

A photo whose chunk `cICP` names BT.709 differed from Chromium's display by up to 29 of 255 in the mean of a region. The release before differed by 13.

## Cause

The library inverts the function of the camera. Chromium applies that of a display, with the exponent 2.4.

## Fix

`readPNGMetadata` uses that exponent for the four code points of this function. The difference is now at most 5.

## Tests

`TestPNGWithTheTransferOfVideoLooksAsInChromium`.
