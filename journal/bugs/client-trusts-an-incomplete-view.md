# The Go client trusted a view that lagged or omitted data

## Found by

An independent, model-run test of the clients.

## How it showed

`follow --undo` failed for a deactivated account, and reported success on a lagging view. A read omitted a write made through
`Procedure`. `timeline` printed an omitted count as 0.

## Cause

An undo knew only this client's last revision, and had no source but the view. Only the typed write methods recorded a revision.
An absent number decodes as 0.

## Fix

An undo demands the host's head of the view, and lists the collection at the host if the view gives any error. `Procedure` records
the revision of each record write. `Post` and `Profile` have `LacksCounts`.

## Cost

One more request for each undo, and one for each 100 records of the collection when the view cannot answer.

## Tests

`TestUndoReadsTheRepositoryIfTheViewCannotAnswer`, `TestReadsWaitForAWriteThroughProcedure`,
`TestTimelineDoesNotPrintAnOmittedCountAsZero`.
