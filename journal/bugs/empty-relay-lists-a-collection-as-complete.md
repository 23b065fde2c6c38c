# An empty relay listed a part of a collection as all of it

Found by an independent, model-run test of moderation and abuse.

## How it showed

During its backfill, a relay ended `listReposByCollection` after 0, 128 and 896 of 1,500 accounts.

## Cause

It dropped every account whose head it lacked, and knew only the hosts that had requested a crawl.

## Fix

The listing uses the rule of `getLatestCommit`. A host with an unconfirmed account counts as one that has failed, and so does a host in the directory that a new relay still expects. Such a host is asked again at the end, which gives 503.

## Cost

For its first 10 minutes, a new relay ends no listing while the directory names a host that it does not crawl.

## Test

`TestEmptyRelayEndsNoListingBeforeItHasTheAccounts`.
