# `mumble audit` accepted forged feed items, and omitted takedowns

## Found by

An independent, model-run test of the leads that earlier tests had left.

## How it showed

The audit said "matches" for a feed with forged text in a repost or with a replaced author, and its text did not mention a
takedown.

## Cause

A reposted item was checked only by its URI, and no author was checked. Only the JSON output had `takenDown`.

## Fix

Each item's author must be the authority of its URI, and a post of the audited account must have its signed CID wherever it
appears. Another account's post in a version other than the reposted one is printed as not verified. Takedowns are printed.

## Attempts and wrong guesses

Requiring the CID that the repost names would report every faithful view of an edited post.

## Cost

None.

## Tests

`TestAuditReportsWhatAViewForgesOrHides`.
