# A color profile could exhaust a view's time or memory

Found by an independent, model-run test of the fixes of media. The support for color profiles caused it, and no release has it.

## Symptom

After one request for a PNG of 4 KB, a view with four processors converted no other account's image in the 40 s that were observed.
A PNG of 1.2 MB with 50,000 chunks `iCCP` raised a view's peak memory from 211 to 865 MiB. The size limit permits 17 times as many.

## Cause

The library inverts each curve of a profile that is not ascending in quadratic time, and cannot be interrupted. That curve had 1.9 million points.
Its reader of PNG inflates every chunk `iCCP`, to up to 64 MiB, and keeps each decompressor until it returns.

## Fix

`hasExcessiveCurves` bounds the points and channels before the library sees a profile. `readPNGMetadata` inflates only the first profile, to 4 MiB.

## Cost

A profile is ignored if a curve has over 65,536 points, or over 4,096 and is in a lookup table or not ascending. None of the library's 27 sample profiles has such a curve.

## Tests

`TestProfileWithExcessiveCurveIsIgnored`, `TestExcessiveLookupTablesAreFound`, `TestOnlyTheFirstProfileOfAPNGIsInflated`.
