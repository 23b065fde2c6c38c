# A host on an old disk started without the relay that had its last commit

**Found by** an independent, model-run test of the recorded limits.

**Symptom.** With two relays and default settings, a host on an old disk was ready at once, and the next write forked the
repository. `host_forks_total` stayed 0, also after `--recovery-timeout`.

**Cause.** After a reboot, one relay that was not ahead of the disk counted as proof. The later comparison read only heads, which
the relay had by then replaced with those of the new history.

**Fix.** A host that cannot prove its disk current waits for every relay, and `/readyz` names the relay and the remedies. A relay
that the timeout skipped is later compared by its stream. `TestRebootedHostNeedsOnlyOneWorkingRelay` asserted the old behavior,
and was replaced.

**Cost.** A single host, or a majority of a group, that reboots while one of its relays is down serves nothing until that relay
returns, its `--relay` is removed, or `--recovery-timeout` passes.

**Tests.** `TestHostOnAnOldDiskWaitsForEveryRelay`, `TestForkIsCountedAfterTheRelayHasAdoptedTheNewHistory`.
