# Revoked and spent credentials worked again

**Found by:** an independent, model-run test of access control.

**Symptom:** After a move back to a former host, its old sessions, grants and app passwords wrote again, although the password had been changed in
between. After a restore, a revoked invite code, a used confirmation code and a replaced refresh token were accepted. A revoked OAuth client redeemed
a code that it had kept.

**Cause:** A former host cannot learn of revocations elsewhere. Seals record none of the three restored credentials. `revokeAuthorization` found
sessions by their grant, which is stored only at redemption.

**Fix:** A return ends the app passwords and all sessions but the caller's, both when the move is published and at the activation. A restore deletes
invite, confirmation and authorization codes, and replaces a random ID that refresh tokens carry. Accounts without a password keep their refresh
tokens, and for them a token newer than the restored state is now accepted. A session records its client from the approval on.

**Rejected or failed:** Sealing every refresh would publish each account's activity, every 15 minutes for OAuth. Accepting any generation from the
restored one on lets the holder of a replaced token win by being first. Storing the grant at approval conflicts with its cache, because redemption can
still set the DPoP key.

**Cost:** After a restore, users sign in again once their access token expires, and the operator issues new invite codes. The former host's own
password is unchanged by a return, since no host knows another's.

**Test:** `TestReturnRevokesTheCredentialsOfTheEarlierStay`, `TestRestoreRevivesNoSpentCredential`, `TestRevocationEndsAnUnredeemedCode`.
