# A recovery back to the revoked host reported success and did nothing

**Found by** an independent, model-run test of the clients.

**Symptom.** After a refused recovery, `--to OLD-HOST` exited with 0, while every write got `AccountMigrated`.

**Cause.** "Already there" compared only the host's URL.

**Fix.** No account is at a host while the identity has an interim key. The recovery now completes there, as a return does, and first saves that host's later writes. A move without a source of recovery fails and says why, also on another device.

**Cost.** One more read of the directory if the account is there already.

**Tests.** `TestRecoveryToTheRevokedHostMakesItWritable`, `TestRecoveryToTheRevokedHostSavesItsLaterWrites`.
