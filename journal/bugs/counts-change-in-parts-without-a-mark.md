# Counts changed part by part without a mark

Found by a model-run review of the manual's limits and of the journal.

## How it showed

During a large repair or reactivation, counts included a part of the hidden account's records. Only the removal of an inactive account was marked.

## Cause

`HasPartialCounts` covered only inactive accounts.

## Fix

It also covers an account in a large repair or a reactivation. One that returns from a move is left out, because the feed names its lists.

An account that has been withheld for under 2 s stays in counts without a mark. Those counts are exact at its last verified revision, and [marking them](../decisions/marks-of-unknown-accounts.md) would mark half of all reads.

## Cost

Every response has `totals` during such a change. At first that [included the first fetch](first-fetch-marks-every-response.md) of a large repository.

## Test

`TestCountsAreMarkedWhileAnAccountReturnsToThemInParts`.
