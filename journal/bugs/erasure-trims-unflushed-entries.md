# The erasure trims entries that the store lacks

## Found by

Independent, model-run tests of hosts and of leads from reading the code.

## Symptom

A former leader exited, or could not start after a crash, because its Raft log began after the end of its store.

## Cause

The pass noted the last index, and waited only for the lesser of that and the current one. A new leader had meanwhile shortened
the log. After its flush the pass trimmed up to the noted index, which by then included new entries.

## Fix

The pass trims exactly up to the index that was applied before its flush, and ends when the files that it sealed are gone.

## Cost

None. A member that the bug has already damaged needs an empty data directory; its entries are on the others.

## Tests

`TestErasureKeepsEntriesThatReplacedItsLastOnes`
