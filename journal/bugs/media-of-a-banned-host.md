# A view fetched and served media of a host that it had banned

Found by an independent, model-run test of moderation.

## Symptom

New images of a banned host were downloaded and served.

## Cause

Only the partitions have the bans, and the media server never asked.

## Fix

Each download and each periodic check first asks the account's partition. A ban expires the checks of the node that receives it.

## Cost

One call to the partition's leader for each. Without a leader, a file that is not cached gives 503.

## Tests

`TestMediaOfABannedHostIsNeitherFetchedNorServed`
