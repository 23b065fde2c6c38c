# Excess writes waited in a connection pool until they timed out

**Found by** [the small overload runs](../measurements/small-overload-runs.md).

**Cause.** A pool of 1,024 connections shows the host a fifth of a second of work, so no write reaches its timeout of 5 s there.

**Fix, in part.** Once over 64 accounts have waited for a processor for 10 s, writes are refused on arrival while over 8 wait, up to two per commit.
If most writes are those of busy accounts, only theirs are. That ends after half a second with few refusals. The host remembers a hash of each refused
write, and each one that returns prevents 16 further refusals, because refusing a client that retries only adds work.

## Runs

The host had processors of its own. The load generator shared 16 with a load average of 30 to 110, and the disk was shared too. Each row is one run,
and the host's capacity varied by a third between them. None had a wrong answer.

| `host-pool-overload.yaml`, whose clients do not retry | Highest median, s | Refused; timed out or never sent | Normal after, s | Generator's lag p99, ms |
|---|---|---|---|---|
| Before | 12.7 | 33; 28,458 | Over 18 | 778 |
| The scheduler's `Admit`, as for reads | 8.6 | 37,299; 13 | 14 | 394 |
| Starting above 128 accounts, and refusing above 128 | 8.1 | 64,217; 2,475 | 14 | 392 |
| Both at 8, which would refuse ordinary bursts | 5.1 | 47,040; 0 | 8 | 538 |
| Starting above 128, and refusing above 8 | 5.2 | 23,862; 0 | 6 | 7 |
| **Starting above 64, and refusing above 8** | **Over 10** | **0; 64,166** | **Over 18** | 125 |
| The same, which is kept, at about twice the capacity | 8.5 | 82,724; 15,670 | 12 | 11 |
| Before, at the same time as that | 11.8 | 170; 50,445 | Over 18 | 11 |

In the third and fourth rows, the 10 s counted from half that number. The workload's window was set to 12 s after the fourth. The fifth began to refuse
only after 29 s, hence the 64. The sixth failed: its host first committed 6,000 writes/s with 55 to 140 waiting on average, and then fsyncs took
0.5 to 1 s for 17 s. The pool's writes waited for the log, which is not counted, because a distant group or merged deletes keep as many there without any overload.

| `host-overload.yaml`, whose clients retry | Normal after the pause; the overload, s | Failed writes | Generator's lag p99, ms |
|---|---|---|---|
| Before | 5; 14 | 0 | 18 |
| `Admit` | 23; 24 | 9,445 | 19 |
| The third row above | 17; 17 | 137 | 278 |
| As kept; such slow fsyncs made it fail | 15, and slow again with the disk; 9 | 6 | 64 |

**Cost.** A mutex and a hash per write. While it refuses, a host commits up to 37% less, so more writes fail in all. A closed-loop client that saturates a host
from over 64 accounts gets refusals.

## Open: a backlog of clients that retry

`host-retry-storm` ran with three members of `GOMAXPROCS=2` on four processors. Before these changes it was normal after 21 s, with a generator lag of 2 ms.
The leader's counters in that run:

| Seconds | Commits/s | Forwarded | Cores, of 2 |
|---|---|---|---|
| Before the pause | 4,500 | 0 | 1.2 to 1.6 |
| 1 to 8 after it | 4,500 to 6,100 | 50 to 90% | 1.6 to 1.8 |
| 9 to 14 | 6,200 to 6,600 | 50%, falling to 7% | 1.5 to 1.8 |
| 15 to 21 | 6,300 to 8,000 | 0 | 1.7 to 1.9 |

Turns equaled commits, so no write was executed twice, and the profile's only avoidable work was [a check of seals](busy-leader-reads-all-seals.md).
The limit of 10 s needs 8,100 commits/s, more than the best second. Forwarding lasts because the clients queued their backlog for the followers during
the pause. Refusing it does not remove it: they retry for 10 s. The final code took 20 s, with a lag of 3 ms and 300 failed writes against 1,099.
With lags of 116 and 476 ms, other runs took 31 s with refusals and 36 s without.

[Cheaper writes](../decisions/host-write-path.md#overload) later shortened the storm. The rest is a stated limit: no admission rule avoids late writes in `TestBacklogOfRetriedWritesIsCommittedAtFullCapacity`. Its 10,000 writes arrive within 10 s, take 2 ms each, and are repeated until they are committed.
After 16 s at most 8,000 are, so in any order at least 2,000 exceed its limit of 6 s.

No fix was attempted for the slow disk. At 0.5 s per commit, a full pool of 1,024 connections sends the same requests as 1,024 clients that each wait for their last write.
Refusing the former would refuse the latter, whose writes all succeed within the timeout.

**Tests.** `TestWritesBehindAConnectionPoolAreRefused`, `TestBacklogOfAShortOverloadIsCommitted`, `TestRefusalsEndIfTheirWritesReturn`,
`TestQuietAccountsAreNotRefusedBesideManyBusyOnes`, `TestRefusalsEndWithTheOverload`.

## Attempts to pass the retry storm

One run each of `host-retry-storm`, on two otherwise idle VMs with 32 cores. "Disrupted" is `write.recovery_ms`, which includes the pause of 8 s, so the limit is 18.

| VM | Build | Disrupted, s | Failed writes | Lag p99, ms | Lost, s |
|---|---|---|---|---|---|
| 1 | e71e2c6 | 19 | 9 | 18 | 0.4 |
| 1 | 85208ba, profiled for 6 s | 28 | 476 | 3.3 | 0.7 |
| 1 | With [the fixed lookup](request-lookup-ignores-filters.md), profiled likewise | 28 | 46 | 3.2 | 6.8 |
| 1 | Without any lookup of request IDs, as a bound | 24 | 202 | 3.5 | 12 |
| 2 | Refusing right after a pause, and without `retryPenalty` | Over 50 | 58,238 | 488 | 86 |
| 2 | The same with status 429 | 16: passed | 40,457 | 3.0 | 0.7 |

The backlog is committed because a pause counts as only 100 ms of excess, and each refused write that returns suspends further refusals. Without both rules the host did not recover,
though that VM was slow before the pause too. Status 429 passes only because neither the load generator nor the Go client retries it: 40,000 writes fail that now succeed late. Neither change was kept.
