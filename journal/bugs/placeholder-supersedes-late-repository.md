# An empty placeholder superseded the repository of a late relay

**Found by** a model-run test of random account histories, following the lead of accounts that did not converge after restores with relays down.

**Symptom.** Under `--recovery-timeout`, one relay returned an account's seal without its repository. The other returned later with everything, and the host
ignored those records. If that relay had a later seal, the account became active and empty.

**Cause.** The host gave the account an empty head with the current time as its revision, which was above every lost commit.

**Fix.** That head has revision 1, so any commit or export replaces it, and no seal activates it. A late relay's encrypted export is also accepted
if the host already has its seal.

**Second bug.** The new test lost a password change: a relay that stopped cleanly dropped the seals and skipped frames that it had received since its
last batch. It now stores them when it closes.

**Cost.** If the late relay has no later seal, the complete account stays inactive until its owner activates it.

**Test.** `TestLateRelayReplacesThePlaceholderOfAMissingRepository`.
