# A feed repeated a post that two entries named

Found by an independent, model-run test of the clients and connectors.

## How it showed

Two polls for one post put it twice into the feed `polls`.

## Cause

Only the entries' own records were compared.

## Fix

A feed with `GetPost` remembers the posts that it has served. Its cursor has the last 500, as that of a ranking does, so only a repetition at a greater distance remains.

## Cost

Such a cursor grows by about 5 characters for each post, up to 2.7 KB.

## Test

`TestFeedHasOneItemForAPostThatSeveralEntriesName`.
