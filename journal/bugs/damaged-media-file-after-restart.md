# Concurrent requests got a damaged cached file after a restart

Found by an independent, model-run review of changed tests.

## Symptom

19 of 160 concurrent opens returned a truncated file, with the intact one's ETag.

## Cause

A start took the size from the damaged file, and only the first caller compared the checksum.

## Fix

Every caller waits for the first comparison after a start.

## Tests

`TestNoConcurrentCallerGetsAFileThatWasDamagedBeforeARestart`.
