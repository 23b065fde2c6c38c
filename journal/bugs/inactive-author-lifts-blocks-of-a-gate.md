# An author's deactivation let blocked followers pass a threadgate

Found by an independent, model-run test of reads.

## Symptom

A followers-only gate refused a blocked follower until its author deactivated, or was withheld for 3 s.

## Cause

The blocks of a hidden account leave the index, and their absence was taken for no block.

## Fix

For such an author, the gate reads the stored block and list block records, through cache cells that are keyed by the account's revision.
Above 20,000 of either, the rule refuses, and the response is marked.

## Cost

Two more queries in the first read of such a thread.

## Tests

`TestBlocksOfAHiddenAuthorStillRefuseFollowers`
