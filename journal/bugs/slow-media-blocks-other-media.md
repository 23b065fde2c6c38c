# One account's slow images or videos blocked all others

Found by an independent, model-run test of moderation and abuse.

## Symptom

Eight slow MP4 files delayed another host's playlist by 4 minutes, and eight slow JPEG files another host's image by 58 s.

## Cause

The ffmpeg processes and the decoded pixels were semaphores in arrival order, ahead of the fair scheduler.

## Fix

Both are a `fairQueue`, which gives equal time to hosts and then to their accounts. An account has one ffmpeg process of each pool, and a bounded part of the downloads and pending jobs of its host. Each wait has a timeout.

## Cost

One account's videos are converted one at a time. An image can still wait for the running one, at most 20 s of processor time.

## Tests

`TestSlowVideosDelayNoOtherAccount`, `TestJobWaitsForNoBacklogOfAnother`, `TestCanceledJobUnblocksSmallerOnes`.
