# "Stay on the current host" left the account fenced

## Found by

An independent, model-run test of the web client in Chromium.

## How it showed

After a sign-out during a signed move, abandoning it reported success, and posts were still refused.

## Cause

The client ended the fence only if its own storage recorded a copy.

## Fix

It always asks the old host to end the fence.

## Cost

Two more requests.

## Tests

In `test/browser`: "abandons a signed move of which the browser has no record".
