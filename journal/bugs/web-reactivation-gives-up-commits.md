# The web client's reactivation gave up lost commits without a warning

## Found by

A model-run reading of the code.

## How it showed

In Chromium, with a host's `checkAccountStatus` replaced by one that reports `lacksCommits`, "Reactivate" activated the account at once.

## Cause

A host takes the activation of a `desynchronized` account as its owner's consent to give up the commits that a restore lost. The page
did not say so.

## Fix

It asks the host first, states the loss and the remedy, and needs a second button.

## Cost

One request for each reactivation.

## Tests

In `test/browser`: "a reactivation gives up lost commits only after a warning".
