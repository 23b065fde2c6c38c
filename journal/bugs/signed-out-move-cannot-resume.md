# A move could not be completed after a sign-out

## Found by

An independent, model-run test of the clients.

## How it showed

After the publication and `account logout`, `account migrate` advised a sign-in. That went to the new host, and the advice came
again.

## Cause

Every step demanded a session on the old host.

## Fix

A published move ends without one, and warns that the old copy was not deactivated.

## Cost

None.

## Tests

`TestPublishedMoveEndsWithoutASessionOnTheOldHost`.
