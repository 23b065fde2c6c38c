# A timeline lacked the newest posts of a withheld account without a mark

Found by an independent, model-run test of a view's queries.

## How it showed

While the entries of an account with 20,000 reposts left or returned in parts, its followers' timelines were unmarked for about 0.7 s.

## Cause

An unknown account marked a timeline only if its feed was empty, or if the page reached one of its items. The remaining reposts were older than the page.

## Fix

`Reader.MayLackEntriesOf` says whether an unknown account may have only some of its entries, and such an account marks the timeline. One that has awaited its host for under 2 s keeps all entries, and still marks only the pages that reach them.

## Cost

One lookup for each followed account that is unknown.

## Test

`TestTimelineIsMarkedWhileAFollowedAccountHasOnlyItsOldEntries`.
