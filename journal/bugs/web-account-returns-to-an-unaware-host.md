# A view met a lost revision after a did:web had returned to a host that had not noticed its departure

Found by an independent, model-run test of the fixes of moves.

## Symptom

The account went back to its first host, posted, and returned to the second one between two reads of its document. A view that missed that stay met the revision of the post without it.

## Cause

The account was still active on the second host, so its activation started no stay, and nothing named the skipped revisions.

## Fix

Every activation of a `did:web` starts a stay: it signs an empty commit, and reports the range before it as lost. The host has signed nothing in that range, so the report is true whether or not the account has left.
Asking the relays for a later head would avoid the needless commits, but fails whenever they have missed the stay too.

## Cost

One empty commit for each reactivation of a `did:web`. A host keeps 32 lost ranges and joins the oldest, so revisions from more than 32 activations ago get `NotYet`.
An independent, model-run test confirmed that with 40 activations. It also found that the next `account backup` takes the new range for a restore: it warns about preferences that the owner has replaced, and keeps their earlier copy.
An owner who only edits the document, and never activates, still leaves no evidence.

## Tests

`TestReturnOfAWebAccountToAnUnawareHostReportsTheLostRevisions`, `TestRepeatedActivationOfAnEmptyWebAccountLosesNoRevision`.
