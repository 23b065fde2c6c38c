# Paging skipped items

Found by an independent, model-run test of reads, and an earlier entry of this journal, and reproduced by an independent,
model-run test.

## Symptom

A ranked feed skipped a post after its ranking was evicted. An app returned a cursor that the view refused. A reply under a
deleted reply was on no page once 100 newer nested replies existed. `media` omitted galleries.

## Cause

The ranked cursor was an offset. Apps indexed paths that are invalid in a URI. Only a thread's first page looked for such replies.

## Fix

The ranked cursor names the served posts. Apps skip those paths. A thread's cursor has a second part that continues through the
nested replies.

## Cost

A ranked cursor grows by about 5 bytes per post. A thread with more than 100 nested replies has a cursor even if no direct reply
follows.

## Tests

`TestRankedPagesSkipNoPostWhenTheRankingIsComputedAgain`, `TestMediaHasGalleriesAndNoInvalidPath`,
`TestOldReplyToADeletedReplyIsOnALaterPage`.
