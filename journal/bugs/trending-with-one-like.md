# One sampled like could lead `trending`

Found by a model-run review of the code.

## Symptom

Among 2,000 posts with one like each, one of those ranked above a post with three newer likes.

## Cause

An old entry of a sparse level stands for all that were not sampled, and its post got that whole weight.

## Fix

The largest term of each post counts as one entry.

## Cost

The estimate is biased low, most for posts with few samples. It is unchanged while the sample is complete.

## Tests

`TestOneSampledLikeDoesNotOutrankThreeRecentOnes`.
