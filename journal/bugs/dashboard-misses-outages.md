# The dashboard missed or misdated outages

## Found by

An independent, model-run test of the dashboard in Chromium.

## How it showed

A node that was paused while nobody had the page open left no event, or one with the time of the next visit.

## Cause

The nodes were polled only for a request, and events were listed in the order of their discovery.

## Fix

The server also polls every 2 s, and sorts events by time.

## Cost

One request to `/readyz` and one to `/metrics` of each node of `mumble up` every 2 s.

## Tests

`TestDashboardLogsAnOutageThatNobodyWatched`.
