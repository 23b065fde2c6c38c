# A split did not say why it never ended

Found by an independent, model-run review of changed tests.

## Symptom

With new partitions that lagged by over 5 s, `partition split` printed only counts. The test hid that with a writer that slowed down without a bound.

## Cause

The command did not report the lag.

## Fix

It reports a lag above the limit, and the remedy. The test writes at a fixed rate after its burst. A split whose targets are too slow still does not end.

## Tests

`TestHandoverReportsALagAboveItsLimit`.
