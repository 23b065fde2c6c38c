# The browser's move overwrote newer data

## Found by

An independent, model-run test of the clients.

## How it showed

"Copy my data" replaced an account that another device had moved. Repeating a move whose last response was lost overwrote newer
preferences, and needed the old host.

## Cause

The copy did not read the directory, and the last step copied the attachments every time.

## Fix

Each step reads the directory first. A new host on which the account has been in use is only adopted. Attachments are copied again
only if it lacks blobs.

## Cost

One or two more requests for each step.

## Tests

In `test/browser`: "a move that another device has completed is neither copied over nor changed at the former host", "a move whose
activation was not confirmed ends without the old host, and keeps newer preferences".
