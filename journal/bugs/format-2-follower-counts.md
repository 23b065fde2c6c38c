# A rolling upgrade left one member with wrong counts

Found by an independent, model-run test of operations.

## Symptom

The member that was upgraded last counted a reply with a float, also after its deletion.

## Cause

An upgraded leader stores records outside the data model, which format 2 refused. A follower of format 2 gave such a post entries,
and the upgrade kept those indexes although the current code extracts none.

## Fix

When a member of a group opens a store of format 2, it looks for such a post, and rebuilds the indexes of posts if there is one.

## Cost

One scan of the records at that start. A member that the previous release has already upgraded keeps its wrong counts, because the
record may be gone; replacing its disk corrects them.

## Tests

`TestFormat2MemberRebuildsItsPostIndexesIfAPostIsInvalid`.
