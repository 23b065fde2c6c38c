# A late relay replaced its export with an older one

**Found by** an independent, model-run test of the recovery fixes.

**Symptom.** A host was restored with `--recovery-timeout` while its relay was down. A deactivated account kept 1 of 6 records, although the
relay had had all of them.

**Cause.** The returning relay copied the account again. It compared the revision only with its head, and an inactive account's export is above that.

**Fix.** A retained export also stays if it is above the new one and from the same host. The exception is a revision that was over a minute ahead
of the relay's clock, since a host may continue below such an import.

**Cost.** The older export is downloaded and discarded. If an owner imports an older export into an inactive account, a restore before its
activation can return the repository from before that import.

**Test.** `TestLateRelayKeepsItsNewerExportOfAnInactiveAccount`.
