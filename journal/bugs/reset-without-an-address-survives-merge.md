# A reset through a discarded address survived the merge

**Found by** the control of an expected-failure test. After a restore without a relay, someone with a replaced password gave an account
its first email address and reset the password through it. That password stayed valid after the relay's seal was merged.

**Cause.** `releaseNames` clears the discarded address. The next step merged again, and found both addresses equal, because both were empty.

**Fix.** `mergeCredentials` accepts the reset only if it keeps the later address, or both seals have the same nonempty one.

**Test.** `TestMergeDiscardsAResetOfAnAccountWithoutAnAddress`.
