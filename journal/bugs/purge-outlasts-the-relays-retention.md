# A view that lagged in a purge lost its backlog, and fetched the repositories

**Found by** `purge-random.yaml`, which was [worse than in release e71e2c6](../measurements/full-size-runs.md#the-purges-beside-release-e71e2c6), and traced in a copy at 3/8 of its
rates on 10 processors.

**Cause.** Announced frames waited only in the relays' logs, which hold about 20 s of that purge. The [pacing of bulk work](catch-up-delays-reads.md) made the views lag
by more than that. The first trimmed frame then made a relay count as unreliable, and the view fetched every purging account from its host: commits
while the host had them, and otherwise exports, whose staging and jobs no pacing limits.

| One view at 65ec557, by the second of the purge | 21-28 | 28-36 | 36-43 |
|---|---|---|---|
| From the relays' logs; from the hosts, MB/s | 11; 1.4 | 1.4; 20 | 1.0; 6.4 |
| Batches stored per second | 54 | 24 | 1.5 |

**Fix.** `getFrames` reports which frames have passed half of the relay's retention. The view copies those of its bulk backlog to
[the spool](relay-backlog-delays-host.md), each from one relay. A rule by age would need no header, but would write every long backlog to disk, although
the default retention holds minutes of such a purge.

| One run each | e71e2c6 | 65ec557 | With the first version of the fix |
|---|---|---|---|
| Deletes p50, s | 6.8 | 37 | 15 |
| Other accounts' freshness p99, ms | 430 | 8,274 | 581 |
| Failed reads | 0 | 3,123 | 0 |
| Content fetched from hosts | No | Yes | No |

The views had `GOMAXPROCS=6`, to scale their bulk window. `--buffer-bytes` was 192 MiB in the first two runs, and 384 MiB, which is 3/8 of the default, in the third.

**Cost.** Disk space up to the spool's limit, and four empty requests per second to each relay during a backlog.

**A second cause.** A failed request for bulk frames also dropped the relay's announced small commits for 2 s. Those accounts were then repaired behind the
purge, which took 32 s in virtual time. Each lane now gives up only its own frames.

**What remains.** A backlog beyond the spool and the retention together, or beyond the retention of a relay of an earlier release, exists only on the hosts.
No view can avoid that fetch: hosts do not wait for views, so a lasting excess fills any finite spool and log, and the view must then fetch the commits or lack them.
Its exports still delay reads and commits on a saturated machine. Two attempts ran in one of two views each, on 8 processors with relays of 65ec557, and were dropped:

- Making the applier's additional goroutines live work after a batch of over 500 ms. The backlog was no shorter, and up to 920 reads/s were refused against 60.
- Extending [the pause for late reads](slow-purge-exceeds-its-share.md) to fetched records. Both views collapsed, in a run that was overloaded before the purge.
  A test in virtual time passed without the change too.

**Tests.** `TestBacklogOutlastsTheRetentionOfTheRelays`, `TestGetFramesReportsWhatHasPassedHalfOfTheRetention`, `TestTrimmedBulkFramesCostNoOtherAccountItsCommits`,
`TestKnownIssueBacklogBeyondTheSpoolAndTheRetentionIsFetched`.
