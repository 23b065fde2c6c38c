# One account's backlog in a relay delays its whole host

**Found by** a run of `purge-random.yaml` on a saturated machine, in which other accounts' freshness p99 was 32 s, and by reading the code.

**Cause.** A relay defers bulk commits in memory only. At 32 MiB of unverified frames, or at the host's share of the memory budget, it stops reading that host.

**Status.** Open. `TestKnownIssueRelayDelaysAHostBehindOneAccountsBacklog` shows it in virtual time.
