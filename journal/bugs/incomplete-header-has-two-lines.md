# `Mumble-Incomplete` came as two header lines

Found by an independent, model-run test of a view's queries.

## How it showed

A client that reads the first line saw `counts`, and missed `records`.

## Cause

Each mark was added by itself, by the view and by a host's unread count.

## Fix

Both send one line, with commas.

## Test

`TestRepliesUnderAThreadgateThatTheViewNeverReceivedAreOmitted`, which had asserted the two lines.
