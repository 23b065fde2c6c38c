# A repeated restore to a time disabled current credentials

**Found by** an independent, model-run test of the fixes to restores, on real processes.

**Symptom.** An owner set a password and an app password between T1 and T2. After `restore --at T1`, a start, and `restore --at T2`, both gave 401, although nobody had replaced them.

**Cause.** The host compares the restored account with every given-up row. Those included the rows in which the first restore had disabled the password of T1, and removed an app password.

**Fix.** Between the first entry of a given-up restore to a time and its completion, no client is served, so the credentials in those rows are ignored. So is the disabled password in that account's later rows.
A password that was set after the first restore still disables the restored one.

**Second fix.** If the account's details changed after the first restore, the second still removed the app passwords from between T1 and T2, because a row does not show whether its timeline ever had them.
A restore now writes the digests of the app passwords that it gives up into the log, where its successors read them. Comparing creation times was rejected, because a wrong clock would revive a revoked password.
After a first restore by an earlier release, removal stays the safe error.

**Tests.** `TestRepeatedRestoreToATimeKeepsTheCredentialsOfThatTime`, `TestRepeatedRestoreToATimeKeepsAnAppPasswordThatNobodyHasRevoked`.
