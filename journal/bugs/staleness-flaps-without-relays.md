# A view without relays alternated between stale and ready

## Found by

An independent, model-run test of the dashboard.

## How it showed

With both relays paused for 60 s, the dashboard logged the view as stale, ready, stale and ready.

## Cause

The view then lists each host every 2 s, so its staleness rises to a little over 2 s and falls again. That is also the threshold.

## Fix

A node that has become stale for that cause stays so, as "stale at times", until the cause ends. A higher threshold would have hidden a
state in which the view misses its 2 s.

## Cost

None.

## Tests

`TestViewWithoutStreamsStaysStaleBetweenItsListings`.
