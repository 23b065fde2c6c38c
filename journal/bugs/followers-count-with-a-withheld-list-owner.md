# `followersCount` included blocked followers while a list's owner was withheld

Found by an independent, model-run test of a view's queries.

## How it showed

The count was 4 without a mark, while `getFollowers` had 1.

## Cause

The candidates to subtract came from the list's items, which leave with a withheld owner. Blocks use another index, whose entries stay.

## Fix

If the owner may lack entries, the candidates are the followers. Above 1,000 of them the response is marked `totals`, as before.

## Cost

One lookup of an account for each list that the subject blocks.

## Test

`TestFollowersCountExcludesTheListOfAWithheldOwner`.
