# The pages of an app's query had no size limit

Found by an independent, model-run test of the clients and connectors.

## How it showed

30 events of 900 KB made a page of 27 MB, and gave 502 to a reader with a mute.

## Cause

A page ends by the size of the body, which stays empty until an app's whole result is encoded.

## Fix

A result above 4 MiB is built again with half the `limit`. The sizes of the large records that the app has read spare encoding it first. The records of the first attempt are still loaded into the cache.

## Test

`TestPagesOfLargeRecordsEndAtTheSizeLimit`.
