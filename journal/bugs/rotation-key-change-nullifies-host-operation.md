# A change of the rotation key nullified a concurrent change by the host

## Found by

An independent, model-run test of the clients.

## How it showed

The operation of `account rotate-key --rotation-key` was delayed while the host rotated the signing key. The directory then named
a key that the host had discarded, and the account could not write.

## Cause

The directory has no conditional write. It takes an operation of a higher key with an outdated `prev` as a recovery.

## Fix

The command reads the log after its operation. If that has nullified another, it publishes the other's data again with the new
key, and ends the host's fence.

## Cost

One more read of the directory. Views hide the account between the two operations.

## Tests

`TestRotationKeyChangeKeepsAConcurrentChangeOfTheHost`.
