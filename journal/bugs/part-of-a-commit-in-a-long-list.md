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

## A regression

An independent, model-run test then made a thread time out, with 150 such commits a second and a round trip of 50 ms: nothing could be omitted,
and each assembly missed a newer reply. After eight fills, a read now takes the records that were created since its start from that list of
batches. The counts of such a post come from the same list, so they lack a like or reply that arrived before both the post and the read.

## Cost

A read that meets a late item indexes the changes since its start. 

## Tests

`TestLongListShowsNoPartOfACommit`.
