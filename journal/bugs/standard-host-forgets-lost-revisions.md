# A move to a standard host forgot the revisions that a restore had lost

Found by an independent, model-run test of the fixes of moves.

## Symptom

A view that started after the move met the minimum revision of the lost write.

## Cause

Only a Mumble host reports lost ranges, and the move's operation named only the last kept revision.

## Fix

For a standard host, `mumble account migrate` adds up to eight ranges to the operation, as a second service entry. A copy of the directory stores each as the move that would have lost the same revisions, so neither its format nor the view changes.

## Cost

At most 320 bytes in that operation and in the DID document. Beyond eight ranges the oldest are joined, and the kept revisions between them get `NotYet`. A copy of the directory that an earlier release has merged lacks the ranges.

## Tests

`TestRevisionLostInARestoreStaysLostAfterAMoveToAStandardHost`, which was an expected failure, and `TestLostRevsSurviveAnOperation`.
