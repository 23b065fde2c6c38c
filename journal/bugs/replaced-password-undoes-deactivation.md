# A replaced password undid a deactivation

**Found by** an independent, model-run test of the fixes of restores. Only a late relay had the owner's password change and deactivation.
`activateAccount` with the replaced password left the account active after the merge.

**Cause.** Since be19e0c an activation is recorded even if it changes nothing, and `mergeHosting` applied it without checking the password.

**Fix.** It applies an activation only if `mergeCredentials` authorizes the later password. A deactivation always applies.

**Cost.** A seal does not record who activated the account. If the late seal replaces the password, an administrator must repeat an activation too.

**Mistake.** An independent, model-run test of this fix found that it also discards an activation with the valid password, if a reset through a replaced address follows.
[The replay of credentials](merge-replays-credentials.md) fixed both.

**Test.** `TestMergeKeepsAnActivationOnlyWithAValidPassword`.
