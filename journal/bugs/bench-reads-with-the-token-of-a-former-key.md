# `mumble bench` reported a moved account's first post as never visible

Found by an independent, model-run test of the fixes of reads.

## How it showed

In a healthy network, 2 of 50 moves failed with "not visible in view-0" after 60 s, with no wrong answer.

## Cause

An author without a follower is probed in its own timeline. The probe fetched that token before the move, and the view rightly refused the former key.

## Fix

Such a probe fetches its token for each read. All 50 moves then passed.

## Cost

The time of that probe includes one request to the host.

## Test

`TestFirstPostOfAMovedAccountWithoutAFollowerIsObserved`
