# A long list showed part of a commit

Found by an independent, model-run test of a view's history.

## Symptom

Accounts replaced their one reply in a thread of more than 50, with a delete and a create in one commit. A complete response
lacked the reply of one of them.

## Cause

A read omitted items that arrived after it began, but saw the deletions of the same commits.

## Fix

The cache keeps a list of the batches that it applies while a read runs. An item is omitted only if its repository has done
nothing but add records since the read began.

## Cost

A read that meets a late item indexes the changes since its start. An account that replaces an item faster than a fill completes
delays the reads that list it.

## Tests

`TestLongListShowsNoPartOfACommit`.
