# A relay that stopped soon after its first subscription skipped events

## Who found it

A model-run change of the host, whose restore test failed in 6 of 10 runs.

## How it showed

The relay reported the host's last sequence number with nothing pending, but had neither the seals nor the commits from its downtime.

## Cause

Its first cursor was written up to a second later. Without one, it subscribed at the live end again.

## Fix

The first cursor is in the next batch. A subscription without a cursor also requires a copy of all seals.

## Cost

None.

## Test

`TestFirstCursorIsStoredNoLaterThanTheFirstEvent` in `internal/sync/reposync`.
