# Figures of earlier releases

These figures stood in the manual until the read and write paths were redesigned, and have not been measured since. *First release* means bbd5010 or before, and
*the previous release* 68e91c97 or shortly before. Machines were AMD EPYC VMs, and each figure is from one run unless stated. [Performance](../../docs/performance.md) has the current ones.

## The main job (first release)

![Latency over time in peak.yaml](images/peak.svg)

`load-steps.yaml` has 10 hosts, 2 relays and one view. Freshness p99 is 62 ms at the peak load, and 376 ms at 20,000 commits/s beside 50,000 reads/s.
At three times the peak, the machine no longer keeps up with the reads.

![Latency against load](images/load-steps.svg)

## Overload

This section and the next were measured at the previous release, before the read and write paths were redesigned. These machines were shared and of varying speed. The journal has the methods for [deferral](../decisions/deferral.md) and
[hot objects](../decisions/hot-objects.md); hosts are measured by `go test ./test/hostcost -bench NAME -accounts 5000`. Misses are bold.
"Lag" is the load generator's at p99, and "lost" the processor time that the VM lost.

| Load | Result |
|---|---|
| A view with 4 processors, 70 ms from its relays: 6,000 commits/s, 3,000 reads/s and 50,000 batched deletes/s, three runs at 3554ae2 | Freshness p99 was 288 to 361 ms |
| The same view and base load, with 30 s without the directory, two runs | Passed: read p99 in the catch-up was 22 and 29 ms, and no read failed (lag 4.8 and 3.2 ms; 11 and 1 s lost). The generator had its own processors and was built without garbage collection. **[Four other runs](full-size-runs.md#after-the-fix-of-the-request-id-lookup) failed**, with 53 to 220 ms, and a late generator or 828 s lost. |
| `purge-takedown`, on one machine beside 8,000 commits/s and 20,000 reads/s | Passed. Takedowns took 136 ms at p99. Read p99 rose from 7 to 13 ms. |
| `cold-cache.yaml`: 1,500 reads/s from a cold cache of 64 MiB, with 20 ms added to each fill | No read failed |
| One processor of a host with 16,000 connections that retry at once, three runs while refusals were still paced | **54-67%** of its goodput with 256. Each connection takes about 70 KiB, within [a limit](../../docs/limits.md#every-node-and-configuration). |
| The same leader with 12,000 such clients of its followers, three runs | **71-90%** of its goodput with 1,000 |
| 55,000 `deleteRecord`/s from 16 accounts, one host of 8 processors, three runs | 54,000/s acknowledged, 180 per commit, on 5.8 to 6.4 cores |
| `failover.yaml` reduced to 2,500 writes/s, 3,000 accounts, one relay and one view, on 8 processors, two runs | The death of a host's leader disrupted 1 s, with a slowest write of 479 ms. No write failed. |
| Rolling restarts behind `deploy/nginx.conf`, with 256 or 512 writers (3,400-4,200 writes/s) and a quarter as many readers, four runs | No request failed |
| `viral-thread.yaml` on 8 cores, of which the query node may use 4, three runs | No read failed; read p99 18-31 ms; 1.8-2.2 GB |
| A post with 5,000 likes, 500 replies and 20,000 reads a second, beside 104,000 other reads/s on 20 query nodes | No read failed; read p99 25 ms before and 32 ms during |
| `view-restart.yaml`, three runs on 32 cores | No read failed later than 11 s after the kill. **With the whole network on a slow machine of 8 cores, 1 to 2.5% did.** |

## Cost at ordinary load

| Figure | Value |
|---|---|
| Host at 2,000 commits/s on 2 processors, per commit: one member; three together | 294-334 µs; 940-980 µs |
| Idle host member, per second: follower; leader | 2.6-3.6 ms; **4.8-6.0 ms** |
| [Compressed read](../decisions/read-cost.md) of `realistic.yaml`, 5.8 KB, at 5,000/s on 4 processors, nine runs | 293-360 µs, 0.75 to 0.82 times the first release |
| 260,000 reads/s of `many-machines/scale-out.yaml` from 20 query nodes of 8 cores, three periods of one run | 56-60 cores; read p99 53-63 ms; no read failed |
| Read with a cold cache, all nodes together: 4 partitions; 40 | 1.3-1.5 ms; 2.7-3.2 ms |

## Labels and feed generators

`GOMAXPROCS=4 go test ./internal/view/query -run '^$' -bench LabelersAndGenerators -benchtime 300ms -count 3`: medians on a busy AMD EPYC,
from a warm cache, without the client's connection. Runs differed up to threefold. A node verified and stored 200,000 labels in 13.4 s.

| Read | Small | Large | Large means |
|---|---|---|---|
| Author feed without labelers | 5.6 µs | 24 µs | 100 posts |
| With a labeler that has labeled none of them; all of them | 9.2 µs; 8.7 µs | 40 µs; 128 µs | The same |
| `getFeed`, with a generator on loopback | 0.19 ms | 0.66 ms | The same |
| `getFeedGenerator` | 0.16 ms | | |
| `queryLabels`, among 200,000 | 15 µs | 1.2 ms; 3.9 ms | 250 labels from one pattern; from 250 |
| `labeler.getServices` | 24 µs | 2.5 ms | 25 labelers with 20 definitions each |
| `repo.getRecord` | 6.2 µs | 1.9 ms | 900 KB |

## Search and lists

In an indexer, [the search index](../decisions/search-segments.md) takes 32 µs and 210 bytes for a post. A deletion only records the post's position.

These times are from the previous release, through a host, on a busy shared machine: `go test ./test/appcost -run xxx -bench . -benchtime 21x -accounts N`. Each account has 100 posts,
and the viewer follows and lists all of them.

| First request and median, ms | 20 accounts | 2,000 accounts |
|---|---|---|
| Timeline, for comparison | 10, 1.9 | 37, 2.3 |
| Posts: one common word; three words; `sort=top` | 9, 3.7; 4, 3.3; 9, 5.7 | 6, 3.8; 12, 8.2; 18, 9.4 |
| Posts: an absent phrase of common words | 78, 41 | 74, 42 |
| Accounts; typeahead | 11, 8.1; 10, 8.5 | 16, 7.5; 28, 12 |
| Feeds; starter packs | 12, 3.6; 10, 5.4 | 20, 8.4; 21, 8.8 |
| Trends; suggestions by category | 11, 3.7; 9, 5.1 | 9, 6.3; 12, 6.0 |
| List feed; known followers | 4, 2.0; 6, 1.3 | 23, 1.8; 33, 1.1 |
| Grouped notifications; detached replies | 8, 1.6; 6, 1.5 | 8, 1.4; 8, 2.9 |

## Cost at saturation (first release)

CPU time is that of whole processes at saturation, with K-256 keys. V is one libsecp256k1 verification, which took 39 to 64 µs.
A range covers at least three runs on an otherwise idle machine without AVX-512; a single value is one run on a machine with it, which other work shared except for the timeline.
The journal has the methods for [the host](../decisions/host-cost-per-commit.md), [the relay](../decisions/relay-cost-per-commit.md) and [the view](baseline.md), and the comparison with the tag `baseline`.
[`test/hostcost`, `test/relaycost`](../../docs/benchmarks.md#workloads) and the workloads `view-cost`, `cost-read`, `backfill` and `catch-up` measure each by itself.

| Figure | Accounts | Value | Target |
|---|---|---|---|
| Host, per commit of 4.9 KB | 1 million | 187-234 µs, 4.1-5.0 V | 5.6 V |
| Relay, per commit of 4.8 KB | 1 million | 81-91 µs, 1.97-2.02 V; 1.3-1.4 V in three runs with AVX-512 | 2.1 V |
| View, per commit of 3.9 KB | 1 million | 142 µs, about 2.6 V | 3.8 V |
| View, per uncompressed timeline of 28 KB | 100,000 | 65-71 µs | 100 µs |
| The same at 140,000/s, the highest step that it sustained, with a warm cache of 24 GiB | 1 million | 90 µs; 119-133 µs at 60,000/s | 100 µs |
| Backfill on 16 cores | | 436,000-456,000 records/s | 300,000 |
| Catch-up after 20 minutes offline at 8,000 commits/s, while they continue; the relay's and hosts' data in memory | 100,000 | 175 s, 7.8 times real time | 5 |

This is the CPU time beside the peers, on the same writes,
with 100 accounts and frames of 3 KB, over three rounds. So few accounts fit every cache; [the method](peer-comparison.md) lists the other differences.

| Per commit | Mumble | Peer |
|---|---|---|
| Host | 400-460 µs | Reference PDS: 15,500-16,300 µs |
| Relay | 38-47 µs | indigo: 741-812 µs |
| View | 72-100 µs | tap, which builds no index: 1,605-1,688 µs |

A view stores 149 bytes per like and 81 per follow, with indexes.

## Failures (first release)

`many-machines/failures.yaml` runs each failure in turn beside 8,000 commits/s and 20,000 reads/s, with 53,000 accounts, on a view of 4 partitions of
3 members. The purges are from a run with 8 cores per relay, indexer and query node, and the other rows from a run with 6. Read p99 was 25 ms before.

| Failure | Result | Read p99 | Other accounts' freshness p99 |
|---|---|---|---|
| 50,000 deletes/s, 200 contiguous keys per commit | In the view after 154 ms at p99 | 25 ms | 133 ms |
| The same with random keys | 1.3 s | 28 ms | 1.3 s |
| The same as takedowns | 150 ms | 23 ms | 93 ms |
| Replay of a million events, with 2% of repositories damaged | All repaired 10 s after the fault; a withheld final commit within 11.4 s | 20 ms | 100 ms |
| Migration with a stale host | First post after 139 ms | 21 ms | 92 ms |

Neither run passed everything. Random deletes make frames of 250 KB, which nearly fill these machines' network: with 6 cores they took 8.4 s, and so did other
accounts' commits. In the other run one relay's link was slow, so the replay left no current relay, and freshness was 5.9 s. The purges' read p99 omits one of four load generators, which was itself late.

These ran on one machine:

| Workload | Size and load | Result |
|---|---|---|
| `replay` | 1 million accounts, 20,000 of them damaged, 20 minutes of stream; 1,000 commits/s, 4,000 reads/s | All repaired 5.2 s after the fault, and no undamaged one fetched |
| `migration` | 1 million followers; 1,000 commits/s, 2,000 reads/s | First post within 83 ms. The view used 400 ms of CPU, and 460 ms for an account with 100 followers. |
| `relays-down` | 4,000 commits/s, 4,000 reads/s | Freshness p99 was 968 ms from the hosts alone |
| `failover` | Three members, 8,000 commits/s, 4,000 reads/s | The death of a leader disrupted 1 s. Without a follower, write p99 went from 8 to 9 ms. No write failed. |

## One view on many machines (first release)

`many-machines/scale-out.yaml`: 100,000 accounts, 8,000 commits/s, three partitions of three members, and compressed responses of 5.5 KB. Machines have 8 cores.

| Figure | Value |
|---|---|
| 260,000 reads/s from 24 to 28 query nodes | Read p50 7-10 ms; p99 50, 52 and 74 ms in three runs and 55 ms in the whole network, which all miss the target of under 50; freshness p99 122-145 ms |
| The slowest second after an indexer leader, a query node or a mirror is destroyed | Freshness p99 901 ms; read p99 85 ms; no read failed |
| Highest read rate of 1 and of 16 query nodes | 19,800 and 345,000 reads/s |
| Goodput of a query node at twice its capacity | 97% |
| Ingestion of 1 and of 8 partitions, on one core each | 2,000-6,700 and 37,700-41,300 commits/s |
| Memory of an indexer with 1 and with 8 partitions, for 38 million records and 4 GiB of cache in all | 6.7 and 1.1 GB; disk 4.2 and 0.63 GB |

## A view of 16 million accounts (first release)

`synthetic/large.yaml` reduced to 16 million accounts and 1.02 billion records: 20 indexers of 4 cores, 3 query nodes of 8, and 8 machines that generate the
directory, hosts and relays. So freshness excludes a host's fsync and a relay's verification. The load is 8,000 commits/s and 4,000 reads/s.
[The journal](large-view-run.md) lists what was checked.

| Figure | Value |
|---|---|
| Backfill | 462 s |
| Disk; memory, most of it cache | 6.7 and 9.4 KB per account; 106 and 149 bytes per record |
| Freshness p99; read p99 | 83 ms; 54 ms |
| Repair of 600,000 repositories, damaged over 17 s | Complete after 20 s, with no undamaged one fetched. Freshness p99 was 242 ms meanwhile. |
| Migration of an account with 8 million followers | First post within 107 ms |

![Freshness and read latency through the repair and the migration](images/large-view.svg)

## Sizing

These rules are **extrapolated** from the runs above. The whole network has not been run with more than 337,502 accounts.

| Role | Provide |
|---|---|
| Host | One core per 1,500 commits/s, and two cores for a purge of 50,000 batched deletes/s |
| Relay | Two cores for 8,000 commits/s, and 25 to 40 MB/s for each subscriber. Add mirrors when the link is half full: a purge of random keys triples the stream. |
| Indexer | One partition of 4 cores and 16 GiB per 800,000 accounts, and twice 106 bytes of disk per record during a backfill |
| View in one process | 5 cores for 8,000 commits/s and 8,000 compressed reads/s, and 3 more for a purge of 50,000 deletes/s |
| Query node | 8 cores per 10,000 compressed reads/s, 16 KB of cache per active reader if there are a million, and twice that if there are 30,000. The feed index takes 100 to 200 bytes per account beyond `--cache-bytes`. |

At ten times the load, we expect two limits first. A stream is one connection with one reader, and a partition catches up at no more than about 70,000 commits/s, so
every view needs partitions, and a relay would be at its limit. And a read that misses the cache asks every partition, so its cost grows with their number.

## The directory in three sites

16 machines in three sites, with round trips of 66, 88 and 142 ms, at 8,000 commits/s: `many-machines/three-sites.yaml` on
`three-sites-replicated-topology.yaml`. The measuring client's own two round trips take up to 284 ms of each freshness figure.

| | Default | `--local-witnesses` |
|---|---|---|
| Freshness p50 | 346 to 351 ms | 195 ms |
| Freshness p99 | 369, 381 and 387 ms in three runs | 298 ms |
| p99 beside two key rotations per second | 422 ms | 298 ms |
| p99 while the directory's leader is cut off | 471 ms, over a minute with a cut of 14 s | Not measured |
| p99 between the other two sites while the middle one is cut off | 569 ms | 299 ms |
| p99 inside the site that is cut off | Waits | 40 ms |
| Acknowledgement of a key rotation, median | 203 ms | 572 ms |

The right column is one run, with the rotations throughout. Run hosts and relays with CUBIC: they select it for their streams
if the system lets them (`net.ipv4.tcp_allowed_congestion_control`), because BBR raised p99 to 492 ms.

## A host of three members

A three-member host on one 32-core machine that other work kept busy, with its relay, view and load generator beside it.

| Figure | Value | Command |
|---|---|---|
| First write after the leader's process is killed | median 86 ms, worst of 10: 105 ms | `go test -run '^$' -bench Failover -benchtime 10x ./test/replication` |
| First write after the leader stops responding | median 638 ms, worst of 10: 676 ms | The same |
| CPU time per second of an idle member | follower 2.6 to 3.6 ms, leader 4.8 to 6.0 ms | `go test -run '^$' -bench Idle -benchtime 25x ./test/replication`, on a quiet machine |
| Throughput at saturation, about 11 cores for the three members | 17,000 to 18,600 commits/s | `mumble bench --workload workloads/replicated-host.yaml` |
| Write latency at 10,000 commits/s, 2,000 of them to one repository | p50 4 ms, p99 59 ms | The same, with `rate: 10000` and `writeActivity: 2250` |
| Share of a single host's CPU time that its log archive takes, at 3,000 commits/s to SeaweedFS | 3.9% | A CPU profile during `workloads/archive-cost.yaml`, with `rate: 3000` and `duration: 280s` |

## A move

For 100,000 posts, writes were refused for 1.1 s (`go test ./internal/cli/migration -run '^$' -bench Migration`, both hosts on loopback, 4 cores of a shared AMD EPYC).
