# `follow --allow-stale` wrote nothing after an unfollow

## Found by

An independent, model-run test of the clients.

## How it showed

The command printed "Following" although the follow had been deleted.

## Cause

`Follow` skipped the write if any view, however stale, reported a follow.

## Fix

It trusts only a view that confirms the host's head, and otherwise writes.

## Cost

One more request, and a wait of 5 s while the view lags.

## Tests

`TestFollowDoesNotTrustAStaleView`.
