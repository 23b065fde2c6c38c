# A read through the host lacked its own write while a query node stopped

Found by an independent, model-run check of recorded requests under faults.

## Symptom

0.1 to 0.7 s after a post, its author's feed lacked it.

## Cause

The host took any 412 or 503 for the end of its wait, and asked again without the minimum.

## Fix

The host repeats the read once with the minimum, and otherwise waits for the rest of the 2 s.

## Cost

If a view refuses such a read twice, the answer comes 2 s after the write instead of at once.

## Tests

`TestProxiedReadKeepsItsMinimumRevisionForTheWholeWindow`.
