# A failover invalidated a fresh emailed code

**Found by:** the journal already had it; a model-run test reproduced it.

**Symptom:** The leader died while `signPlcOperation` read the directory, and the new leader refused the code, although nothing had been signed. Any
error after the confirmation did the same.

**Cause:** The code was consumed in a command of its own, before the action.

**Fix:** `CheckOwner` returns a `Confirmation`, which the action's own command redeems. `signPlcOperation` redeems it as its last step.

**Cost:** One command for each `signPlcOperation`. A crash between that command and the response still spends the code.

**Test:** `TestCodeOfAFailedRequestStaysValid`.
