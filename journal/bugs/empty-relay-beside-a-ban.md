# A relay that had never read a host stood in for one that had banned it

**Found by** a model's reading of the code, and then shown by the test below.

**Symptom.** A host on an old disk had two relays. One had banned it, and the other did not know it. The host started at once,
without the commits since the ban.

**Cause.** Any status but `banned` and `throttled` counted as following the host.

**Fix.** Beside a relay that has banned or throttled the host, another must have read its stream, at least up to each ban.

**Cost.** Such a host waits until the operator adds a relay or sets `--recovery-timeout`.

**Test.** `TestHostOnAnOldDiskDoesNotRelyOnARelayThatIsBehindABan`.
