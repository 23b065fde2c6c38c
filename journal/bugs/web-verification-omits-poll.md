# A verified post implied a verified poll

## Found by

An independent, model-run test of the web client in Chromium.

## How it showed

A post whose poll option a view had altered was reported as "signed exactly this post".

## Cause

The poll is a separate record, and the panel's list of what is not verified lacked it.

## Fix

The panel says that the poll is not verified.

## Cost

None.

## Tests

In `test/browser`: "a poll is published and deleted with its post, and is not called verified".
