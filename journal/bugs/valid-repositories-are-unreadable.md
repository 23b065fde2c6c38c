# Valid repositories could not be read

## Who found it

The journal already had it, and an independent, model-run test reproduced it.

## How it showed

An export with each block once failed if a record beyond its first 16 MiB was at two paths. A node of more than 256 entries stopped a foreign repository, and made a post undeletable.

## Cause

Only the first 16 MiB of records were kept for later references. The width of a node had a limit that the protocol does not have.

## Fix

Further records go to a temporary file, which is indexed only when a block is not where the order expects it. A view uses it from its second attempt.
A node may have 16,384 entries and 1 MiB of keys, which is about the largest block.

## Cost

An import above 16 MiB is also written to a temporary file. A write to a node with chosen keys can cost as much as a record of 1 MB. A delete that would exceed the new limit needs its neighbors deleted first. Nodes of earlier releases cannot read a node above 256 entries.

## Test

`TestRecordThatIsRepeatedLateInADeduplicatedExport` and `TestDeleteThatJoinsTwoWideNodes` in `internal/atproto/repo`.
