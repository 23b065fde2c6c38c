# Slow reads made each other slower

**Found by** a profile of a view that collapsed in a copy of `purge-random.yaml` at 3/8 of its rates, with the whole network on 8 processors.

**Cause.** Since [a fix of long lists](part-of-a-commit-in-a-long-list.md), a read that met a late item built its own index of every commit since its start.
So a read's cost grew with its delay and with the commit rate, and a longer delay also made a late item likelier. In the collapse that took 2.4 of the
4.0 CPU seconds of assembling responses. [A profile of a healthy view](../measurements/cost-of-the-correctness-fixes.md) had not shown it.

**Fix.** The cache chains the changes by the hash of their repository when it logs them, once for all reads. A read follows only the chains of the repositories that it shows.

| One run each | Failed reads, of 675,000 | Read p99, ms | Other accounts' freshness p99, s |
|---|---|---|---|
| With [the backlog in the spool](purge-outlasts-the-relays-retention.md) | 119,600 | Never | 42 |
| Also [pauses for late reads](slow-purge-exceeds-its-share.md) | 8,488 | Never | 3.7 |
| Also this fix | 1 | 243 | 1.4 |

The machine was shared: read p99 before the purge was 100, 38 and 20 ms.

**Cost.** 256 KiB per query node, and one hash per commit.

**Tests.** `TestCostOfASlowReadIsIndependentOfOtherAccountsCommits`, and `TestReadListsExactlyTheChangesOfASourceSinceItsStart` for what must not change.
