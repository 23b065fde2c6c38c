# `getFollowers?sort=top` refused its own cursor

Found by an independent, model-run test of a view's queries.

## How it showed

If the newest follow had a record key of 512 characters, the second page was 400.

## Cause

The position before the first item was its path with "-" appended, which exceeded the length of a key.

## Fix

That position now has a collection that sorts after the item's, and a short key.

## Test

`TestRankedGraphAcceptsItsCursorAfterTheLongestRecordKey`.
