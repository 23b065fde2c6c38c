# A resumed move overwrote an account that was already in use

## Found by

An independent, model-run test of the fixes to the clients.

## How it showed

The response to `activateAccount` was lost. The owner used the new host and later deactivated the account. The next `account
migrate` restored the old preferences, and made the account public.

## Cause

An inactive account was taken for one that had never been activated.

## Fix

If the new host's head is above the copy, the step changes nothing.

## Cost

One more request in the step `activate`.

## Tests

`TestResumedMoveLeavesAnAccountThatHasBeenInUse`.
