# A view kept the former key and host of a did:web

Found by an independent, model-run test of a view's history.

## Symptom

After a did:web changed its key or host and kept its handle, the revoked key authenticated and the owner got 401, also after a
restart.

## Cause

The sink dropped the identity of an `#identity` event if its version was unchanged, and the version covers only changes within an
epoch.

## Fix

The epoch is compared too. A leader compares the stored did:web accounts with its mirror once, and corrects them.

## Cost

One pass over the did:web identities after each start.

## Tests

`TestIdentityEventOfANewEpochStoresItsKey`, `TestFormerKeyInTheCurrentEpochIsCorrected`.
