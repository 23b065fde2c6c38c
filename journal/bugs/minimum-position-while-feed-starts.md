# A minimum position was met while the feed had none

Found by an independent, model-run test of reads.

## Symptom

A query node that was opening its feed answered the position of a deletion with the deleted post.

## Cause

A feed without a position counted as current, although the partition may have chosen its first state already.

## Fix

A read with a position is repeated if a feed has started during it. Making such a read wait for every feed is simpler, but one dead partition would then refuse the reads of all others.

## Tests

`TestMinimumPositionHoldsWhileTheFeedStarts`.
