# Archived commits at peak

Runs of `peak-short.yaml` before and after [one batch for each segment](../decisions/one-batch-for-each-segment.md).
