# Transparency was blended before the color profile was applied

Found by an independent, model-run test of the fixes of media against Chromium. The support for color profiles caused it, and no release has it.

## Symptom

Translucent pixels of a PNG with linear light were too bright: `basn6a16.png` of PngSuite differed from Chromium's display by 69 of 255 in the mean of a region. The release before differed by 28.

## Cause

Scaling added the white background, and the profile was then applied to the mixture. Browsers convert first.

## Fix

`scaleDown` keeps the alpha, and `blendWithWhite` follows the conversion. That file now differs by 7.

## Cost

One more pass over the scaled pixels, which was not timed.

## Tests

`TestTransparencyIsBlendedInSRGB`.
