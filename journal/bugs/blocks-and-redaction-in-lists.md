# Blocked accounts and redacted records stayed in lists

Found by an independent, model-run test of reads, and an earlier entry of this journal, and reproduced by an independent,
model-run test.

## Symptom

Likes, reposts, follows and followers showed accounts across a block, and records with a takedown label. A redacted list still
blocked. The 101st list block disabled the oldest.

## Cause

Those lists checked only the account's visibility. The limit on list blocks truncated silently.

## Fix

The lists check blocks and the record's labels, and the graph of a blocked account is refused like its feed. Up to 1,000 list
blocks apply. Beyond that, the account's own reads fail with the limit, except `getListBlocks`, and it is omitted for other
viewers.

## Cost

For a viewer with blocks, a list can be shorter than its count.

## Tests

`TestResponsesMatchModel`, `TestRedactedRecordsLeaveListsAndBlocks`, `TestNoListBlockIsSilentlyIgnored`.
