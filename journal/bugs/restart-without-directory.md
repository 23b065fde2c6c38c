# A view that restarted during a directory outage refused every read

## Who found it

The journal already had it, and an independent, model-run test reproduced it.

## How it showed

503 for the whole outage, although the view could prove that its disk was current.

## Cause

A restarted partition served only once its engine was ready, which needs a barrier.

## Fix

A published partition on a disk that is proven current serves once barriers have failed for 2 s. A disk that may be old still waits.

## Options and wrong guesses

Storing the time of each barrier was rejected: an idle group would write without end.

## Cost

The age of its identities is not stored, so it reports the maximum of 24 hours until a barrier passes.

## Test

`TestRestartWithoutTheDirectoryServesACurrentDisk` in `internal/view/indexer`.
