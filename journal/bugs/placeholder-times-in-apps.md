# Apps received placeholder times and creators

Found by an independent, model-run test of reads, and an earlier entry of this journal, and reproduced by an independent,
model-run test.

## Symptom

`Record.Time` was 1970 in `Extract`. A view's own feeds had the creator `handle.invalid` and a time in 1970.

## Cause

Entries are extracted before the sort time is assigned. A view had no handle.

## Fix

Entries are extracted for the time that a record usually gets, and again if it gets another. A view's handle is derived from its
URL like a host's domain, and the view confirms it. The time of its feeds is the start of the node.

## Cost

The indexes of apps are rebuilt once. An update, or a record without a past `createdAt`, is extracted twice if an app indexes its
collection.

## Tests

`TestExtractReceivesTheAssignedSortTime`, `TestOwnFeedHasACreatorWhoseHandleResolves`.
