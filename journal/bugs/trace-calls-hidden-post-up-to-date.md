# `mumble trace` called a view up to date that hid the post

## Found by

An independent, model-run test of the operator's tools.

## How it showed

A view that had taken the post down, refused the account or still showed a deactivated one was "up to date".

## Cause

Only the revisions were compared, and the status in one direction.

## Fix

The command also reads the profile and the post from each view, as a reader would, and compares the status both ways.

## Cost

Two more requests for each view.

## Tests

`TestTraceReportsAPostThatAnUpToDateViewHides`.
