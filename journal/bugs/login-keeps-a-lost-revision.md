# `account login` kept the revision of a lost write

**Found by** an independent, model-run test of the clients, as a lead that was then reproduced on separate processes.

**Symptom.** A recovery from a backup lost a second device's post, and the account then returned to its first host.
That device's `mumble timeline` got `NotYet`, also after a login. Without the return, a login ended that.

**Cause.** A login at the same host kept the revision of the device's last write, which a view rightly never confirms.

**Fix.** Such a login raises it to the host's head, which includes every write that was kept. The error names that remedy.

**Cost.** One more request for each login.

**Test.** `TestLoginReplacesTheRevisionOfAWriteThatARecoveryHasLost`.
