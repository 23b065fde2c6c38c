# A view at `localhost` could not sign in at the reference PDS

## Found by

An independent, model-run test of the clients.

## How it showed

The page showed the host's error, and no password form.

## Cause

That host refuses the name with `invalid_request`, and only `invalid_client` selected the form.

## Fix

At `localhost`, that error selects it too.

## Cost

None.

## Tests

In `test/browser`: "asks for a password if the host refuses a view at localhost as its OAuth client".
