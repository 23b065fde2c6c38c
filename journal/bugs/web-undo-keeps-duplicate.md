# An undo in the browser kept a duplicate while the view lagged

## Found by

An independent, model-run test of the clients.

## How it showed

Unfollow left the second follow record.

## Cause

A stale view named the record just deleted, which ended the search.

## Fix

The client then lists the collection at the host, as the Go client does.

## Cost

One request for each 100 records, only while the view lags.

## Tests

In `test/browser`: "an undo removes every duplicate while the view lags".
