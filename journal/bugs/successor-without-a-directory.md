# A move retired its source before the successor could ingest

Found by an independent, model-run test of operations.

## Symptom

The standby could not reach the directory. `partition move` reported success, every `/readyz` was 200, and no commit was applied.

## Cause

The handover checked only the copy.

## Fix

A successor reports its copy as complete only if it has passed an identity barrier in the last 2 s, and otherwise names the
failure.

## Cost

A split or move needs the directory.

## Tests

`TestSourceDoesNotRetireBeforeItsSuccessorHasReadTheDirectory`.
