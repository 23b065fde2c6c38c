# A view of selected collections ignored the block of an untracked account's list

Found by an independent, model-run test of connectors.

## Symptom

The block applied in neither direction, and the response had no mark.

## Cause

Nothing made the view track the list's owner, whose list then counted as empty.

## Fix

A read that needs the list of an account that the view lacks requests that account, and is marked `records` until it is stored. A DID that
does not exist marks nothing.

## Cost

At most one request a minute for each such owner. The first read can show a member, marked.

## Tests

`TestPartialViewTracksTheOwnerOfABlockedList`
