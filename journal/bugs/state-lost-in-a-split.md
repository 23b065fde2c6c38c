# A split or move lost a claimed handle and the status beneath a takedown

Found by an independent, model-run test of operations and of a view's history.

## Symptom

An unverified handle stayed `handle.invalid` for good. `reinstate` had no effect while the host was down.

## Cause

The importer took the claim from a mirror that had not read the directory yet. It stored the view's own takedown as the host's
status.

## Fix

The importer passes an identity barrier before it copies an account without a verified handle. An account says whether only the
view has taken it down.

## Cost

Such an import waits while the directory is unreachable.

## Tests

`TestImportWaitsForTheClaimOfAnUnverifiedHandle`, `TestReinstatementAfterAMoveNeedsNoHost`.
