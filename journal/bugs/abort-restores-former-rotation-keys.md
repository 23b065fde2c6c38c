# An abort restored the rotation keys from before the move

## Found by

An independent, model-run test of the clients.

## How it showed

After a failed move the owner added a recovery key, or moved elsewhere. `--abort` removed that key without a message, and replaced the current host's key with the former host's.
A resumed move removed the key without reporting it.

## Cause

The cancellation follows the move's predecessor, and so nullifies what the host has signed since. To avoid confirming a host's demotion of the owner's key, it repeated all of the predecessor's keys.

## Fix

It keeps the current keys, restores only the rank of the owner's, and reports that. The report of removed keys includes those of the nullified operations.
The test's script expected the order to stay too. That is unsafe: a key that the owner added and one that a thief added are the same operation, signed by the host,
and the owner's signature under that order would end the 72 hours in which the owner can undo it.

## Cost

A recovery key that was added during an unfinished move ranks below the command's key after the abort. A thief's key stays too, at that rank, until a move removes it.

## Tests

`TestRotationKeyAddedSinceAnUnfinishedMoveIsKeptOrReported`.
