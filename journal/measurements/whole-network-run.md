# The whole network on 1,000 machines

One run of `workloads/many-machines/network.yaml` at a1743b5, with `loadTimeLimit: 150s`. It was not repeated.

## Fitting the machine time

The run had 600 core-hours. Starting the machines took 249 of them, which left 13 minutes for 1,638 cores. The rehearsal on 104 machines had failed
while loading, and its fixes were tested only on one machine, so the speed of loading was unknown.

| Decision | Reason | Result |
|---|---|---|
| Start the 869 one-core machines first, and add the 131 larger ones afterwards | Starting takes about a minute per 100 machines, during which all are held | Saved about 40 core-hours (calculated) |
| Load in rounds, up to a time limit, instead of a fixed population | A slow load would have consumed the whole run | 337,502 of 2 million accounts, with 10.8 million records. We had expected 800,000. |
| 15 mirrors instead of 9 | Each of the nine would have sent 176 MB/s, of at most 235 | 73 to 91 MB/s each |
| 32 load generators instead of 16 | The same limit | Lag p99 9 ms in the healthy window |
| The migration before the healthy window | The query caches fill for 35 s longer at no cost | |
| Replay 150 s instead of 20 minutes | 20 minutes at this rate are 25 GB, and a machine had 8 | 1.5 million events |

Sign-ups alone ran at 4,700/s. With their records, accounts loaded at 2,200 to 2,600/s, also in the round that had only small ones, and no machine of a relay, mirror, indexer or view was more than 70% busy.
Progress came in steps of four blocks, so the limit was probably the pacing window of 640 accounts per share, and not the network.

## Machines

| Role | Machines | Cores each | Cores that the processes used, healthy window |
|---|---|---|---|
| 400 hosts of 3 members | 869; 15; 3 | 1; 2; 4 | 51.0 |
| Directory | 3 | 6 | 0.9 |
| Relays; their lying proxies | 3; 3 | 6 | 4.4; 1.0 |
| Mirrors | 15 | 3 or 4 | 3.6 |
| Indexers of `view-0` | 9 | 8 | 18.8 |
| Query nodes of `view-0`; the 24 other views | 24; 24 | 8 | 164.5 together |
| Load generators | 32 | 5 | 42.3 over the whole run |

The daemons used 243 cores, against a goal of 64. The tunnel process took another 0.6 cores on each query node and view, and 0.6 to 0.7 on each relay, where 400 hosts send small packets.
Hosts cost 42 ms per second and member, mostly regardless of load. Round trips were 70, 100 and 150 ms. Connections used CUBIC and buffers of up to 32 MiB.

## Results

Times are in ms. A failure counts as `never`.

| Window | Commits/s | Reads/s | Freshness p50, p99 | Read p50, p99 | Failed reads; writes |
|---|---|---|---|---|---|
| Migration | 8,080 | 415,900 | 845, 1,956 | 10, 1,454 | 2,456; 0 |
| **Healthy** | 8,070 | 416,200 | 794, 1,270 | 9, 67 | 0; 0 |
| Replay | 8,070 | 416,100 | 937, 1,772 | 9, 1,341 | 53; 0 |
| Purge | 8,075 | 395,500 | 21,627, never | 10, never | 1,257,825; 0 |
| Machines | 8,108 | 413,900 | 5,898, 19,497 | 7, 8,315 | 90,251; 0 |
| Site | 7,313 | 416,000 | 3,789, never | 7, 288 | 9,614; 42,036 |

- **Healthy.** Freshness p99 was 1,254 ms for the most followed authors and 1,060 ms for deletes. It is the time until the slowest of 25 views has answered a client that is up to 150 ms away.
  Read p99 was 55 ms in `view-0`, 141 ms in the views of `east` and 86 ms in those of `europe`. The goal of 500 ms for freshness is missed. By view, the median was 445 ms in `view-0`, 544-586 ms in `east` and 663-717 ms in `europe`,
  which follows their distance from the directory's leader in `west` and from most clients. `three-sites.yaml` had 307 ms, with that leader and its client in the central site.
- **Migration.** The move took 12.9 s, and the first post 1,577 ms. The stale host signed 168 commits afterwards, and none was shown.
- **Replay.** All 6,753 damaged repositories were repaired 7.0 s after the last damage, and a withheld final commit within 10.4 s. No view fetched more than 5,228.
- **The read tails of those two windows are mostly the generators'.** Their lag rose to 500-700 ms from 5 s and from 115 s, as it does in a garbage collection, and they had reached their memory limit.
  The healthy window happened to lie between the two. See [load-generator-model](../decisions/load-generator-model.md).
- **The purge failed**; see below. It is the one threshold that the run missed.
- **Machines.** Drawn from a seed: power losses of a member of the largest host, a directory member and a relay; pauses of an indexer and a view; a destroyed query node and host machine.
  Writes were disturbed for 2 s. `view-0` had a read p99 of 50 ms, and 3,950 failed reads. We first took the slow freshness for the purge's backlog. The histories show that from 220 s it was, apart from the paused one, almost only the nine views that read `relay-0` and `relay-1`.
  The first was presumably still behind after its replay, and the second lost power at 215 s. Those views had a p99 of 5.6 to 10.8 s, and 14 of the others 0.8 to 1.1 s. So the goal of 2 s is missed when both of a view's relays fail.
- **Site.** The faults were slow to reach 1,000 machines: the two destructions took until 269 s, `europe` was cut off between 269 and 300 s, and reconnected by 314 s. So only the last 22 s of the traffic saw it.
  The failed writes are those of clients on the other side of the cut from their host.

The generators checked the status and revision of 121.3 million responses and decoded 138,598. All 337,502 repositories converged: 5.9 million heads, of the 8.4 million pairs of an account and a view, and 3,936 listings were compared.
`mumble check` found no violation in the histories of 182 repositories, with 1,392 writes, 381 reads and 4,550 final listings. No answer was wrong.

## The purge overloaded the single-process views

Hosts acknowledged 50,017 deletes/s, and relays and mirrors had room. `view-0` kept a read p99 of 80 ms with one failed read. But the 24 views of one process were already 50 to 78% busy, and 22 of them went to 82-88%.
Deletes did not reach the slowest within the 40 s timeout in 1,647 of 3,008 probes, and the last arrived 29 s after the end. We had sized those machines for the healthy load, and left out the cost of the purge.

Too few cores explain late deletes, but not the rest: **other accounts' commits waited as long** (1,182 of 4,336 probes timed out, nearly all in three views), and reads were refused for too many fills.
That also hit views that did not read the replaying relay: of the eight worst, five did not. The views shed only 13,329 commits, but fetched 4.0 million from the hosts (13 GB), and demoted a relay 32 times.
