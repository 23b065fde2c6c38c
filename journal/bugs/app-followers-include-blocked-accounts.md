# An app's `FollowersOf` included the followers that the account blocks

Found by an independent, model-run test of clients.

## Symptom

`Page`, `Count` and `Lookup` had a follower that `getFollowers` omitted.

## Cause

The app's reader used the index of follows directly.

## Fix

All three apply the checks of `getFollowers` and `followersCount`.

## Cost

Those of the standard methods. A union of several such lists loads each follow record.

## Tests

`TestFollowersOfAnAppOmitBlockedAccounts`
