# Search missed matching posts

Found by an independent, model-run test of reads.

## Symptom

No result for "Mumble™", for Korean letters outside syllables, for operators in parentheses, or for a hashtag without a facet. The
typeahead listed follows in their own order.

## Cause

Normalization joined characters before the text was divided into words. Parentheses became part of an operator. Tags came only
from facets and `tags`.

## Fix

Those characters are separated first, grouping parentheses are removed, hashtags of the text are indexed, and follows are ranked
by followers.

## Cost

The three search indexes are rebuilt once.

## Tests

`TestSearchFindsSymbolsLettersAndHashtagsOfAText`, `TestTypeaheadRanksFollowedAccountsByFollowers`.
