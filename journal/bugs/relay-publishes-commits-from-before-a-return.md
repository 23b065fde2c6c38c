# A relay published commits that a host had signed while the account was elsewhere

Found by an independent, model-run test with random moves, in 1 of 6 runs.

## Symptom

An account moved from A to B to A with one key. A relay that read A's stream late published two commits that A had signed while B was the host.

## Cause

A commit counted as the current host's if that host's stream delivered it, whenever it had been signed.

## Fix

If the key is reused and the account has moved at least twice, a commit that is dated before the last move needs the host's confirmation, as it does in a view.
The date is the current host's own, and that host could sign anything.

## Cost

One read of the identity's record for each commit of an account with a reused key. A `did:web` has no dated moves, and is not covered.

## Tests

`TestRelayRefusesLateCommitsThatAHostSignedBeforeTheAccountReturned`
