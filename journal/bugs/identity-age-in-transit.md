# A paused query node understated its identity age

Found by an independent, model-run test of reads and of a view's history.

## Symptom

After a pause of 20 s, or over a slow link, `Mumble-Identity-Age-Ms` was a second or less for a state that was many seconds old.

## Cause

The age was counted from the arrival of a batch, and omitted its time in buffers.

## Fix

Each batch says when it was built, relative to the feed's request. The reader counts from its own request, and lets that origin
follow the fastest batches by at most 0.05% of the elapsed time, for clock drift. A cache whose feed is more than 2 s late tries
another member.

## Cost

A few bytes per batch, sent only to readers that ask for them.

## Tests

`TestIdentityAgeIncludesTheTimeInBuffers`.
