# The browser moved an account from hosts that could not hand over every write

## Found by

An independent, model-run test of the clients.

## How it showed

A move from a restored host gave up its lost commits silently. A move from the reference PDS lost the posts of the last step.

## Cause

The client relied on a fence and on a complete repository, and checked neither.

## Fix

It refuses both sources, and names the command line, which can recover from a backup and compare a standard host's last writes.

## Cost

An account on a standard host can no longer move in the browser.

## Tests

In `test/browser`: "a move is refused from a host that lacks commits, or that cannot stop its writes".
