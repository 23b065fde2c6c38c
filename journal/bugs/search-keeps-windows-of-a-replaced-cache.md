# A search across a move of a partition omitted new posts

Found by an independent, model-run test of a view's queries.

## How it showed

A page had 24 of an author's 35 matches, with the current `repoRev` and no mark.

## Cause

The replay of later records ended silently with the cache instance in which the window was loaded. A reset of one feed had the same effect.

## Fix

`ChangeCursor.Advance` reports such a gap, and the read discards its windows.

## Test

`TestSearchIsRepeatedIfChangesSinceItsFirstWindowAreUnknown`.
