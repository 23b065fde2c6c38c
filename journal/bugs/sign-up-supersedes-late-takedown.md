# A sign-up superseded a late relay's takedown

- **Found by:** the work on [concurrent seals](concurrent-seals.md), which left it open.
- **Symptom:** an account that was created again before a missing relay returned lost the takedown that only this relay had.
- **Cause:** the seal of a sign-up was in no branch, so the relay dropped the earlier one.
- **Fix:** the sign-up of an existing identity is in the branch of the host's start, and so are the account's following changes. It keeps
  its high `IssuedAt`, so that a relay of an earlier release keeps the new signing key. A merge takes only takedowns from an earlier
  account, and the comparison recovers none of that account's commits.
- **Rejected:** the ordinary merge by fields. It keeps only common sessions, so it would lock out a new account without a password.
- **Cost:** such an account has the limits of any other until every relay is compared, and then gets one more seal.
- **Tests:** `TestSignUpKeepsTheTakedownInALateSeal`, `TestMoveKeepsTheLateTakedownOfAnAccountThatTheBackupLacks`,
  `TestRestoreMergesASignUpWithAConcurrentTakedown`, `TestLateDeletionKeepsALaterSignUp`.
