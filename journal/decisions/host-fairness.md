# A purge beside other accounts' writes

## Problem

With one delete per commit offered at 50,000/s, other accounts' writes fell from 8,000 to 3,800/s, with timeouts
([scale-out.md](../measurements/scale-out.md)). One part was the load generator, where both kinds of write waited for the same 1,024
connections; purges now have their own. The other is that a saturated host served every request in order of arrival.

A rate limit does not solve it: operators turn limits off for migrations and cleanups, and idle capacity should be used.

## Options

`BenchmarkPurge` in `test/hostcost`: one member with `GOMAXPROCS=4`, 20,000 accounts, and 2,000 writes/s from uniformly
chosen accounts, whose latency is shown. `single` has 8 accounts of 48,000 records deleting from 2,048 connections.
`batched` has 12 such accounts and 250 commits/s of 200 random deletes. Each row ran once for 8 s, on a shared machine
with a load average of 35 to 85, and the client shared the host's six cores.

| Version | Single: deletes/s | Others' p50, p99, ms | Batched: deletes/s | Others' p50, p99, ms |
|---|---|---|---|---|
| Before (no priority, and the costs before bdb6e41) | 6,400 | 282, 805 | 38,000 | 50, 128 |
| A semaphore and `runtime.Gosched` (a33df27, with later tuning) | 10,800 | 103, 292 | 50,000 | 10, 67 |
| **A round per poll of the network** (093d3cd) | 9,800 | 28, 166 | 50,000 | 11, 89 |
| The same, with its data in memory | 13,800 | 17, 164 | 50,000 | 2.3, 56 |

Both designs keep a decaying count of each account's records. An account above 16 in about 10 s waits in a queue, by a
deadline that is 200 ms later for each doubling of that count. So less busy accounts overtake it, and it cannot starve.
Other accounts never enter the queue.

Priority only works if the backlog is in that queue. I expected yielding to put it there. But while any goroutine is
runnable, the runtime polls the network only every 10 ms, for 128 connections, and the total was 12,800 requests/s: the
backlog was in the kernel's list of ready connections. The queue now admits 8 commits per processor, and then waits for a
pipe of its own to come through that same list.

The batched purge gained mostly from cheaper commits, not from priority. The host used 3.2 to 3.6 cores, which is 10 to
12 ms per commit of 200 deletes after subtracting the other writes, including the compaction of the load before it.
Before, 3.3 cores gave about 13 ms. Its profile is flat: building 35%, compaction 16%, the node cache and rows 10%, applying 9%.

## What remains

- A single delete is a whole commit, so 50,000/s needs about 16 cores of hosts. Merging requests into one commit would
  change what the client asked for, and was not tried.
- The p99 of other accounts is still above 150 ms in the single purge. The window includes 2,048 new connections and
  cold trees; I did not separate them.
- The queue orders CPU time only. If the disk or the network between members is the limit, all accounts still wait
  together in the Raft log's 64 MiB.

# The shared scheduler, retries and merged deletes

The design above is kept in bbd5010. It had three faults:

- **Retries.** Above 4,096 concurrent writes the host refused at once. A refusal costs about 70 µs, mostly HTTP, so
  clients that retried at once took the whole processor.
- **Idle requests.** Each limit was global, so one client that sent no bodies excluded everyone.
- **Single deletes** were a commit each.

Commits, exports, listings and `getBlocks` now take turns in the node's [scheduler](scheduler.md), and each concurrency
limit is a budget that leaves a share for the next account or address. The host's own queue, poll pipe and export workers are gone.

## Refusing is dearer than waiting

`host-retry-storm` pauses three members with two processors each for 8 s, at 4,500 writes/s, and requires normal service
10 s later. That is 81,000 commits in 10 s.

| Version | Result |
|---|---|
| The scheduler's `Admit`, which refuses after 1 s | Never recovered, in two runs on a busy machine. The leader refused about as many requests as it committed |
| Wait up to 5 s | See "Results" |

I had assumed that a refusal after 1 s is cheap enough. But a client that gets 503 tries another member, and a forwarded
request costs the leader HTTP/2, TLS and a new goroutine's stack. Without refusals every response names the leader, and
forwarding dies out. In one run the leader also changed at the end of the pause, and loading cold trees took 15% of the new one's time.

`BenchmarkOverload` then showed the same for the two remaining limits. With 16,000 connections on one processor, delaying
their refusals by 1 s still left 7,600 refusals/s and 40% of the goodput. A request that waits needs little memory beyond
its connection's, so both limits became waits.

## Merging deletes

Only `deleteRecord` without a swap is merged. It has no precondition, so one request cannot fail another. Merging creates
would need a fallback for each kind of failure, and no workload has many at once from one account.

| Option | Deletes per commit |
|---|---|
| Merge what waits for the account's previous commit | Enough for 8 accounts on 2,048 connections. By reasoning it is 1 for `purge-single`, whose accounts each send one every 60 ms |
| Also keep a batch open for 250 ms | About 4 there |

A fixed delay would slow a client that waits for each response from hundreds of deletes a second to four, and the host
cannot see which kind it has. Comparing a batch's size with the account's decaying load fails, because a closed loop then
settles at its slowed rate. Package `linger` measures the rate without the delay, and keeps the delay only while half of
that rate continues. A closed loop loses about 2% to the attempts.

## Results

bbd5010 and 7022335 alternated three times on an otherwise idle 32-core machine, with three benchmarks at a time on
separate cores and one disk. The `test/hostcost` rows have one member and 5,000 accounts; the purges have 4 processors and 1,000 other writes/s.

| Benchmark | Figure | bbd5010 | 7022335 |
|---|---|---|---|
| `host-retry-storm` | Seconds from the end of the pause to normal writes (limit 10) | 22, 16, 19 | 15, 10, 9: passed twice |
| `Purge/single`, 8 accounts | Deletes/s; per commit | 14,300 to 16,600; 1 | 37,800 to 41,400; 180 to 184 |
| | Other writes' p50, p99, ms | 9 to 12, 88 to 171 | 20 to 23, 71 to 110 |
| `Purge/spread`, 1,000 accounts, 17,000/s | Cores; deletes per commit | 3.8 to 4.0; 1 | 2.5 to 2.7; 3.8 to 4.0 |
| | Other writes' p99, ms | 33 to 67 | 62 to 145 |
| `Overload`, 1 processor, 256 connections | Commits/s | 3,700 to 4,500 | 5,300 to 5,700 |
| The same, 16,000 connections | Commits/s | 730 to 1,120 | 2,100 to 2,200 |

The worse p99 beside the spread purge was not traced. Its accounts start to linger at the same moment, so their commits may come in waves.

The change of leader after a pause came from stream deadlines that expired during it, which followers took for the leader's
end. With one writer it happened after 3 of 25 pauses, and after none of 25 once a member that has just resumed ignores a closed stream.

With that, and waits in place of the two limits, 94d5b66 and e192343 ran three times each in the same way. In the
last three runs other tenants kept the machine's processors waiting, for 37, 288 and 157 CPU-seconds.

| Figure | Six runs |
|---|---|
| `host-retry-storm`: seconds to normal writes | 8, 8, 8, 10, **14 (failed)**, 10 |
| `Overload`: goodput of 4,000 connections, in % of that of 256 | 94, 98, 96, 109, 96, 103 |
| The same, 16,000 connections | **74**, 97, **86**, **73**, 95, **71** |
| `Purge/single` with 8 processors, 50,000/s offered for 7 s: deletes/s | 48,300, 48,300, 48,200, 48,200, 42,900, 41,900; 175 to 188 per commit, on 5.1 to 5.6 cores |

Still open: the storm's margin is 2 s, because the whole backlog must be committed. Memory is not bounded by a budget: 16,000
connections took 1.6 to 1.7 GiB, against 0.4 GiB for 256. A heap profile put most of it in net/http's buffers, and stacks were another 0.3 GiB.

# Paced refusals

With more connections than a host commits in 5 s, each is refused every 5 s. On a slower machine (8 virtual processors, shared with the client) those 2,200 refusals a
second took about 40% of the processor, which caused more of them. With pacing, refusals leave at 200 a second per processor. The refused request waits, and not a request that may still
commit, so no commit is made for a client that left long ago. Writes that arrive together also share one timer, since stepped timers were 3% of that profile.

| Version, one run each on that machine | Commits/s from 16,000 connections | Refusals/s |
|---|---|---|
| Before | 1,659 | 2,209 |
| Paced refusals and the shared timer | 2,795 | 324 |
| The same, and `fastconn` adopts a connection at its second request instead of its eighth | 2,923 | 339 |

256 connections gave 2,926 and 3,481, so the last gain is within the noise, and it was not kept.

`Purge/single` had offered exactly 50,000 deletes/s for 7.7 s, so the last batch's 250 ms made 48,300 its highest possible result. It now offers 55,000 for 14 s, from
16 accounts on 4,096 connections. The delete path itself did not change. Its profile is flat: building commits 24%, socket calls 17%, allocation 10%.

Three runs of 23ec57d on an otherwise idle 32-core machine, where the storm and `Overload` ran at the same time on separate cores:

| Figure | Runs |
|---|---|
| `Purge/single`, 8 processors: deletes/s | 53,979, 54,025, 54,139. On the slower machine, beside its client: 30,100 and 30,900 |
| Other writes' p99 during it, ms | 74, 148, 54 |
| `host-retry-storm`: seconds to normal writes (limit 10) | 10, 10, 8; all passed |
| `Overload`, 256 connections: commits/s | 3,541, 4,459, 5,366 |
| The same, 16,000 connections | **2,375, 2,927, 2,905**, with 190 to 270 refusals/s and 1.3 to 1.5 GiB |

So refusals no longer explain the loss there, and 90% is still missed. That loss was not profiled.

**It is a regression.** Alternating four times on two machines of 8 virtual processors, a build from before `activetime` kept 81, 93, 81 and 70% (3,022, 3,575, 2,875 and 2,449
commits/s, with 1,400 to 2,000 refusals/s), and the present code 69, 83, 56 and 59% (2,528, 3,363, 2,037 and 2,109). The first table's "Before" already had a stepped timer per write,
so its gain may be the shared timer's alone. Pacing is the first suspect: fewer connections reach the eight requests of adoption, and a refused client of this benchmark moves on
to another, usually smaller, repository. Pacing (77432ba) had thus shown no gain by itself, and was removed; the result was not measured.

In a run on 30 machines a host had one connection per waiting delete, reached its limit of 20,000 descriptors, and exited when its Raft log could not open a file.
Every node now accepts connections only up to three quarters of that limit.
