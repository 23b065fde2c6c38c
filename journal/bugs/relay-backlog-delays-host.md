# One account's backlog delayed its whole host in a relay, and was fetched by a view

**Found by** a run of `purge-random.yaml` on a saturated machine, in which other accounts' freshness p99 was 32 s, and by reading the code.

**Cause.** Frames that arrive in full were deferred in memory only. At 32 MiB of unverified ones, or at the host's share of the memory budget, a relay
stopped reading that host. A view dropped what one account had beyond its share, and fetched it from the host.

**Fix.** The excess of one account, and a source's bulk frames beyond a threshold, go to unlinked files. A relay's verified bulk commits now count by
size in front of its storage; they had counted 1 each, and so could fill the budget. The cursors stay behind the spool, so it needs no fsync and no format.

| `purge-small-relay`, one run per cell on a shared machine | Before | After |
|---|---|---|
| Other accounts' freshness p99, s | 4.1 | 0.30 |
| The same at 35,000 deletes/s, with the load generator 18 and 25 ms late | 23.6 | 1.4 |
| There, the deletes' p99, s | 29 | 37 |

**Options, by reasoning.** Hosts could announce frames as relays do. That needs a new endpoint, helps with no standard peer, and would let a relay
report a position to a restored host without having the frames. [An earlier spool](../decisions/deferral.md) took every late frame, and was removed for its cost.
This one is unused until a backlog has formed.

**Cost.** Up to 8 times `--buffer-bytes` of disk, and 64 descriptors. A relay whose disk is the limit writes an excess twice. Views had to learn
[to wait for an overtaken account](overtaken-account-is-fetched.md). With a full spool or disk, or beyond 131,072 commits of one account in a view, the former behavior remains.

**Tests.** `TestBacklogBeyondTheMemoryBudgetDelaysOnlyItsAccount`, `TestSpooledCopiesOfTwoRelaysAreAppliedOnceAndSurviveARestart`.
`TestAccountBeyondItsShareOfTheBacklogIsRepaired` now runs with a full disk, and `TestFloodingHostStaysWithinItsBudget` with and without one. Their limits are unchanged.
