# Where the time goes

## Questions for many machines

On 32 cores, the load generator, every host and every view share the processors, and there is no distance between them. So these need more:

1. Does the network hold across three sites when every role has processors of its own? `many-machines/overload.yaml` and
   `overload-active-readers.yaml`, on 33 machines.
2. At full size (400 hosts, 3 relays, 25 views, 8,000 commits/s and 400,000 reads/s), which phase of a commit takes the time, which views are
   last, and why? `many-machines/network.yaml`, on the fewest machines that carry it.
3. Does one view hold 30 million accounts, a million readers and 250,000 reads/s? `synthetic/readers-large.yaml`, on 25 machines.

## Method

The machines are AMD EPYC VMs whose network is a tunnel on their own cores. Their speed varies by up to a factor of two, and their host takes up to 60% of
their processor time away (*stolen*). Round trips are 70 ms from `west` to `east`, 100 ms from `east` to `europe`, and 150 ms from `west` to `europe`.
The archive is a SeaweedFS in each site. Every figure is from one run.

A write is not a batch job, so its phases are times since its scheduled send: until its host has answered, and until the first view, half, 90% and all
of the views have shown it to a client (the `phase_` figures of `mumble bench`). Machine time is from `/proc/stat` and each process's counters, read every second.
*Network* is the tunnel and interrupts, and *kernel* the other system time, mostly sockets and wake-ups. Waits are the means of the nodes' own histograms.

**The limit** counts only distance and 2 ms to store the commit: from the client to the host, through the nearer of the view's two relays, one round trip to a majority of
the directory (which P2 requires), and from the view to the client. The client asks a view only after the host's answer. It is weighted by the sites of clients and accounts.

## The whole network, before this tuning

`network.yaml` on `network-85-topology.yaml`, with `loadTimeLimit: 150s`: 104 machines with 683 cores, 400 hosts of three members, 3 relays, 25 views, and
**218,751 of the 2 million accounts**. The healthy window had 8,078 commits/s and 393,000 reads/s of 5.8 KB. No answer was wrong, and every repository converged.

| Phase, ms | Typical (p50) | Its limit | Slowest 1% (p99) | Its limit |
|---|---|---|---|---|
| The host has answered | 159 | 72 | 2,048 | 152 |
| The first view shows it | 265 | 144 | 2,765 | 252 |
| Half of the views | 338 | 204 | 3,174 | 254 |
| 90% of the views | 448 | 254 | 4,383 | 352 |
| **The last view: freshness** | **553** | **263** | **7,946** | **352** |
| The long tail, from 90% to the last | 105 | 9 | 3,563 | 0 |
| A read | 31 | | failed: 5.3% were never sent | |

| Machines | Count × cores | Computing, % | Kernel | Network | Disk | Stolen (most) | Idle | What they wait for |
|---|---|---|---|---|---|---|---|---|
| Hosts | 18 × 8 | 14 | 16 | 10 | 2 | 16 (47) | 41 | Requests; fsync, 1 to 3 ms |
| Directory | 3 × 6 | 3 | 7 | 9 | 0 | 19 (45) | 61 | Requests |
| Relays | 3 × 8 | 12 | 11 | 10 | 0 | 16 (23) | 51 | The barrier, 75 to 101 ms, which views do not wait for |
| Mirrors | 15 × 3 | 9 | 9 | 9 | 0 | 11 (41) | 62 | The stream |
| Indexers of `view-0` | 9 × 6 | 14 | 7 | 6 | 1 | 17 (59) | 55 | The barrier, 71 ms; fsync, 0.9 ms |
| Its query nodes | 10 × 8 | 34 | 14 | 13 | 0 | 7 (19) | 32 | Fills: 1,100 calls/s of 12 ms |
| The other views | 24 × 8 | 30 | 8 | 8 | 0 | 10 (30) | 44 | The barrier, 71 or 103 ms; fsync, 1 ms |
| Load generators | 16 × 6 | 25 | 20 | 17 | 0 | 13 (30) | 25 | |

The daemons used 170 cores, against 243 in [the first run](whole-network-run.md): hosts 41, relays 5, mirrors 6, indexers 11, and query nodes and views 107.

**A typical commit waits for distance, not for processors.** A view had verified it and passed its barrier 120 ms (`east`) or 186 ms (`europe`) after the host signed it, on average.

**Why the last ones were last.**

- *The slowest 1% is mostly the load generators'.* I had given them 6 cores for 160 MB/s each. Eleven of the 16 fell 0.4 to 4 s behind their schedule, with up to 50,000
  unfinished reads. The three with a lag under 15 ms had no failed read, a freshness p50 of 430 to 481 ms and a p99 of 1.3 to 1.9 s.
- *A slower machine.* `view-17`, with 30% stolen time, was last for 24% of the probes. `view-22`, with 19%, was last for 26%.
- *In the purge, more work.* A view of one process went from 2.8 to 4.8 cores, which is 40 µs per delete. The two whose machines lost half of their time applied under 10,000 deletes/s, and
  fell behind for minutes. The purge missed its threshold in every view.

So the next steps are less CPU per commit and per delete in a view, which is the slack against a slow machine, and more load generators.

## What the runs found

| Run | Symptom | Cause | Change |
|---|---|---|---|
| Whole network, first attempt | Host machines were saturated before any load, at about 60 ms/s for each member. Sign-ups failed. | The dashboard of every machine's `mumble up` read `/metrics` of all 1,260 nodes every 2 s. That probably was the 42 ms/s of the first run too, which we had taken for the hosts' own cost. | Only the first machine polls. The least busy member then took 11 ms/s, under load. |
| Second attempt, and `overload.yaml` | Hosts in `europe` did not answer `listChangedRepos` for over 10 s during sign-ups. Views took some for standard hosts. | A host read the directory's updates until a page was empty, and reads waited for that. With a sign-up in every round trip, no page ever is. | A page that is not full ends the poll. |
| Second attempt | Views applied 1,000 commits/s on 2.3 of 8 cores, with 400,000 deferred, and did not recover. | Each of 60,000 repairs that waited for the backlog was checked every 100 ms under the engine's mutex: 80% of its time. The backlog needs that mutex. | The interval is a quarter of the time waited, up to 5 s. Views then drained the load in 23 s. |
| Second attempt | Loading advanced in steps of exactly 10 s. | The loader gave up waiting for a view after 10 s, and so outran it. My first guess was an overloaded directory, which was 40% idle. | It waits 40 s. |
| `overload.yaml` | The farthest view's median was 100 ms above the limit. | No mirror or lying relay passed [provisional commits](../decisions/provisional-commits.md) on. | They do. |

The last four changes were measured only together. The rehearsal on one machine had 12 hosts, and so showed none of the first four.

## `overload.yaml`, before this tuning

33 machines with 184 cores, seed 41, before the changes above. The outages were partitions. It met 13 of 19 thresholds. **None of 6.2 million reads failed,** and no answer was wrong.

| Window | Freshness p50, p99, ms | Read p99, ms | Miss, and its cause |
|---|---|---|---|
| Healthy (limit: 254, 302) | 361, 474 | 51 | |
| Burst of 24,000 commits/s | 384, 561 | 28 | |
| Batched purge | 425, 627 | 27 | Deletes took 4.8 s at p99 in a view with 21% stolen time, and 0.5 s in the two others. |
| Single purge | 530, 6,758 | 31 | Three thresholds: a host changed its leader without a fault, and 4.7% of the deletes failed. |
| Replay; import | 369, 443; 397, 550 | 16; 32 | |
| Outage of two relays, other views | 456, 7,209 | 43 | The remaining relay's machine had 71% stolen time for 10 s. The view without relays took 11 s to turn to the hosts, and then 1.2 s. |
| After the host's outage | 387, 5,652 | 27 | The group had a leader within 4 s. Writes were slow for 10 s more, probably on the generators' dead connections. |

## One view of 30 million accounts, before the change of its fills

`synthetic/target.yaml` on 41 machines with 262 cores in one site, some without AVX-512: 20 partitions of 5 cores and 8 query nodes of 8. I gave the machines back before I saw that the generators' reports
were too large for the transfer. So this has the nodes' own counters and one generator's progress lines, and **no figure for repair, migration or the final check**.

The backfill stored 30,000,000 repositories with 1,926,548,314 records, in 208 GB. Its limit here is its processor time spread evenly over the 100 cores: about 550 s.

| Phase of the backfill, s | Half of the partitions | 90% | The last | Long tail |
|---|---|---|---|---|
| Repositories stored and indexes built | 663 | 815 | 996 | 181 |
| Query nodes ready | | | 1,056 | |

Until they finished, the partitions computed for 63 to 70% of the time, were in the kernel for 14%, on the network for 2%, on disk for 1% and idle for 14%. The last two had 22 and 29% stolen time; the others had at most 8%.
Each wrote 80 GB to keep 10.4, and **one filled its 24 GB disk** for a while, and continued once compaction had freed space.

**The reads collapsed.** 10,000 new readers arrived each second. From the first seconds a query node refused two thirds of its reads for too many fills, with 60% of its processors idle, and it never became warm.
At the peak's offered rate, the generator got about a tenth of its reads answered.

| Machines, in the warm-up | Computing, % | Kernel | Network | Disk | Stolen (most) | Idle |
|---|---|---|---|---|---|---|
| Partitions | 12 | 7 | 5 | 3 | 7 (52) | 66 |
| Query nodes | 21 | 16 | 10 | 0 | 9 (51) | 44 |

They mostly waited for each other. A query node made 50 to 150 batches of fills a second, because each of its 8 workers waited for the slowest of about 16 partitions. A call took 15 to 26 ms, of which the partition worked for 1 to 3.
With 8 partitions on one machine that wait does not exist, so no earlier run showed it. The partitions fetched the commits of 600,155 repositories for the 600,000 that were damaged. A query node took 22 GB.

## The whole network, after this tuning

The same workload and servers, with [cheaper ingestion](view-ingestion-limits.md), [packed proofs](../decisions/packed-proofs.md), [purges without proofs](../decisions/purges-without-proofs.md) and the changes to hosts and reads. **The load generators changed too:**
25 of 8 cores with `GOGC=off`, so 113 machines with 787 cores. Most of the gain at p99 is theirs; CPU time is the fair comparison. The healthy window had 8,072 commits/s and 416,000 reads/s, of which one failed.

| Phase, ms | Typical (p50) | Its limit | Slowest 1% (p99) | Its limit |
|---|---|---|---|---|
| The host has answered | 80 | 72 | 311 | 152 |
| The first view shows it | 182 | 144 | 425 | 252 |
| Half of the views | 283 | 204 | 502 | 254 |
| 90% of the views | 340 | 254 | 599 | 352 |
| **The last view: freshness** | **364** | **263** | **648** | **352** |
| The long tail, from 90% to the last | 24 | 9 | 49 | 0 |
| A read | 6 | | 52 | |

| Machines | Count × cores | Computing, % | Kernel | Network | Disk | Stolen (most) | Idle | Daemons' cores, before and after |
|---|---|---|---|---|---|---|---|---|
| Hosts | 18 × 8 | 14 | 16 | 10 | 2 | 16 (59) | 42 | 41, 40 |
| Directory | 3 × 6 | 4 | 7 | 10 | 0 | 13 (23) | 67 | 1.2, 1.3 |
| Relays | 3 × 8 | 14 | 11 | 11 | 0 | 10 (18) | 53 | 4.7, 5.3 |
| Mirrors | 15 × 3 | 6 | 8 | 7 | 0 | 4 (18) | 75 | 6.2, 4.2 |
| Indexers of `view-0` | 9 × 6 | 11 | 7 | 6 | 0 | 5 (11) | 70 | 10.6, 8.5 |
| Its query nodes | 10 × 8 | 27 | 16 | 13 | 0 | 5 (11) | 40 | 107, 93 with the next row |
| The other views | 24 × 8 | 27 | 11 | 10 | 0 | 7 (35) | 45 | |
| Load generators | 25 × 8 | 11 | 14 | 11 | 0 | 11 (45) | 53 | |

Freshness is within 1.4 times its limit at the median and 1.8 times at p99, and the daemons use 152 cores. Views still wait 70 or 101 ms for the barrier, and 0.6 ms for fsync. Half of the excess at p99 is already in the host's answer:
60 to 72 members share each machine, of which one lost 59% of its time. The last view was one in `europe` for most probes, which is distance.

| Window | Freshness p50, p99, ms | Read p99, ms | Failed reads | Also |
|---|---|---|---|---|
| Migration | 371, 1,894 | Failed | 177,000 | The generators were 288 ms late at p99, and did not send 171,000 reads. The first post met its 2 s. |
| Replay | 433, 1,720 | 952 | 86 | The generators were 102 ms late. All was repaired after 13.8 s, and **a withheld final commit after 15.2 s**, against 15. |
| Purge | 1,526, 3,154 | 65 | 443 | 48,500 deletes/s, because 160 spammers do not divide among 25 generators. **Deletes took under 2.5 s at p99 in 12 views, and over 28 s in 6.** |
| Kills of a host machine, a query node and a relay; pauses of the directory's first member and an indexer | 1,157, 5,018 | 50 | 1,462 | No write failed. |
| `europe` cut off for 25 s | 5,100, never | 59 | 3,344 | Normal 23 s after the reconnection |

It met 10 of its 12 thresholds. No answer was wrong, every repository converged (5.4 million heads), and `mumble check` found no violation in 112 repositories.

**Most views had left their mirrors.** A view that fails over stayed where it was, some from the start, when their mirror was not ready. Then the migration's stale host made a lying relay log one commit twice, which ended its mirrors' connections.
So one lying relay sent 405 MB/s, and the mirrors a third of what they had before. Both causes are fixed, but not measured again. They may explain a part of the purge's tail, because three of its six slowest views had at most 4% stolen time.

## `overload-active-readers.yaml`, after this tuning

33 machines, seed 41, with the outages as pauses. Frames were 3.8 KB instead of 2.7, and the two views of one process lost 33 and 41% of their time before the first fault, so it is no comparison with `overload.yaml`.
It met 12 of 19 thresholds; two of the misses are generators that were 11 ms late. **None of 7.2 million reads failed,** no answer was wrong, and `mumble check` found no violation in 256 repositories.

| Window | Freshness p50, p99, ms | Read p99, ms | Miss, and its cause |
|---|---|---|---|
| Healthy | 356, 648 | 124 | The farthest view's median was 324 ms, against 356 without provisional commits. |
| Burst of 24,000 commits/s; after it | 2,376, 11,469; 348, 4,096 | 321; 136 | Probably those two views' lost time |
| Batched purge | 364, 804 | 105 | Deletes took 0.7 and 1.7 s at p99 in two views, and 23 s in the one with 19% stolen time. |
| Single purge | 458, never | 42 | Three thresholds: the hosts refused 6.1% of the deletes. The machines of the small hosts' leaders were 88 to 92% busy, because one machine leads all of a site's hosts. |
| Replay; import | 305, 507; 428, 947 | 40; 79 | |
| Outage of the directory | 27,361, never | 56 | No threshold. 41 probes were not seen within a minute; I did not find out whether a view or the probe's paging was late. |
| Outages of two relays and of a host, the others | 308, 463; 306, 602 | 62; 87 | |

## One view of 30 million accounts, after the change of its fills

`synthetic/target.yaml` with [more fills in flight](../decisions/fills-of-many-partitions.md), and partitions of 6 cores: 41 machines with 282. **It still fails 9 of its 10 thresholds.** The backfill took 833 s.
No answer was wrong, all 600,000 damaged repositories were repaired, and no undamaged one was fetched. The generators lost up to 66% of their time and were 24 to 223 ms late, so no latency counts.

| Window | Reads answered per second | Failed | Query nodes: computing, kernel, network, stolen, idle, % | Partitions: the same | Cores of both |
|---|---|---|---|---|---|
| Medium, at 60,000 first pages/s | 30,700 | 55% | 28, 14, 11, 14, 34 | 11, 6, 5, 11, 65 | 44 |
| Peak, at 180,000 | 95,900 | 53% | 53, 15, 14, 9, 8 | 24, 7, 6, 4, 58 | 80 |

At the peak that is about four times what one generator's progress showed before. In the medium window one partition's machine lost 66% of its time: a call for a fill took 43 ms on average, of which a sampled partition
worked for 0.8, and a query node refused 10,000 reads a second for too many fills. A cold post needs every partition for its counts, so **the slowest machine sets the rate of all cold reads.** At the peak the query nodes were
also out of processors, while their caches were still cold. The repair took 95 s, of which the late generators needed 55 for the damage, and the first post after the migration up to 23 s.

## What stands in the way

| Of | It is | Shown by |
|---|---|---|
| Freshness between sites | One round trip to a majority of the directory, which P2 needs | 70 to 101 ms of the limit of 263. [A lease](../decisions/barrier-or-lease.md) would trade it for a bound on clocks. |
| The purge | A view's processor time per delete | A view goes from 2.7 to 4.4 cores, so one slow machine misses the threshold for all. |
| Single deletes at 50,000/s | The hosts' cost per request, on the few machines that hold their leaders | Both overload runs refused 5 to 6% of them. Nothing spreads leaders over machines. |
| 250,000 reads/s in one view of 30 million accounts | Cold reads, which ask every partition for counts | 96,000 were answered, with 58% of the partitions' time idle. Counts from the feed, a second member to ask, or fewer partitions would each shorten that wait; none is built. |
| 80 cores for the whole network | Small hosts, and reads | A host of three members takes 5 ms per commit at a batch of one, more than half of it in the kernel. Query nodes and views take 93 cores. |
| 2 million accounts | Loading, at about 1,200 accounts/s with their records | A sign-up crosses to the directory, its majority and two archives, and the loader then waits for the slowest of 25 views. |
