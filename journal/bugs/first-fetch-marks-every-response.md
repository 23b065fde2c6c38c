# The first fetch of a large repository marked every response

Found by an independent, model-run test of the fixes of reads. No release had it.

## How it showed

A host with four accounts of 10,000 posts joined a healthy network. While the view fetched them, 68 of 157 reads of an unrelated profile had `Mumble-Incomplete: totals`. Release 2ed7ce04 marked none.
A view that learns of large accounts all the time would have marked most responses.

## Cause

[The fix for counts that change in parts](counts-change-in-parts-without-a-mark.md) set one flag of the partition for every account with staged writes. That flag marks every response of the view.

## Fix

An account without an earlier revision does not set the flag. Its whole export is verified before the first part, and no count loses anything. So a count either has one of its records or lags, as it did before the fetch.
A list that meets one of its items is still marked `records`. The same run then marked 0 of 111 reads.

## Cost

For the 15 ms of each 1,000 records, a count can include a record of the account before its list shows it, as during the first seconds of a move. A member that restarts during the fetch marks every response until it ends.

A large repair or reactivation still marks every response. Naming only its lists would need their keys before the first part, and most such jobs end before a member has loaded those.

## Test

`TestCountsAreMarkedDuringALargeRepairButNotAFirstFetch`
