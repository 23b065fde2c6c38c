# One view on many machines

All machines are VMs with AMD EPYC processors whose speed varies by up to a factor of two. Their network is a tunnel in
user space that runs on their own cores, at about 15 µs per KB on each side. The population is that of `peak.yaml`
(100,000 accounts, 8.5 million records), 8,000 commits/s flow throughout, and frames are about 3 KB. Each configuration
ran once.

## Reads: the network, then the fills

**First run (e692131).** Two query nodes of 4 cores, four partitions of three 2-core members. Each node reached 6,000 to
7,000 reads/s of 21 KB, with half of its cores in the tunnel. 250,000 reads/s would have needed about 600 cores. gzip costs
92 µs per timeline and makes the mean response 5.4 KB, so it became the default for remote clients.

**Second run (b021e2a).** 24 query nodes and 2 partitions of 3 members, 8 cores each, with 16 load generators. We expected
the query nodes to be the limit. Instead the indexers were: after 140 s the view answered 78,000 reads/s, and each node
filled only 1,400 cells/s.

| Suspect | Test | Result |
|---|---|---|
| Pebble's `Get` opens every level for each key | One reused iterator per fill, in a Go benchmark | 9% less CPU per fill. Not the cause; sorted fills (46ed7e0) replaced it. |
| Hedging | Completed fills were as many as calls, yet each cost three times its CPU in the benchmark | A fill that took over 60 ms was also sent to the other two members, so an overloaded partition did all work three times. |

The hedge delay is now four times the partition's recent mean latency (dd03164). With that and the reused iterator, a
node filled about 12,000 cells/s, and the view reached the full rate 140 s after a cold start.

A cold start is still slow. Each query node fills the same 1.7 million cells separately, 120 million queries in all, and
refuses reads meanwhile. Nodes should be added one at a time. Copying a neighbor's cache, or a cache of results in the
indexers, would help; neither was built.

**Third run, warm.**

| Window | Reads/s | Read p50, p99 | Freshness p99 | Failed |
|---|---|---|---|---|
| 60 s, healthy | 261,000 | 5 ms, 52.8 ms | 346 ms | 14 |
| 60 s with three machines destroyed | 261,000 | 6 ms, 60 ms | 5.1 s | 1,424 |

There was no wrong answer, and reads were disturbed for a second at most. Freshness missed twice:

- **Indexer leader destroyed: 7 s.** A read whose revision was 150 ms late asked for a barrier and waited for it, although
  the revision arrived. The call had been hedged to both followers, which forwarded it to the same dead leader. Leader
  calls now start again after 750 ms, and a read waits at most 250 ms for a barrier that it only might need.
- **Query node destroyed: single probes took 2 s for the rest of the run.** That was the load generator. Its readers' IDs are
  congruent modulo 16, so each generator used 3 of the 24 nodes, and most noticed the dead one only through their probes.

**Fourth run (66b59b2), with both fixes and 28 query nodes on fresh machines.** It was worse. One load generator lost its
connections at 150 s (`dial failed`, cause unknown), so the merged report fails, and its history breaks P4. These are the other 15:

| Window | Reads/s | Read p50, p99 | Freshness p99 | Failed |
|---|---|---|---|---|
| 60 s, healthy | 244,000 | 13 ms, 106 ms | 415 ms | 48 |
| 60 s with three machines destroyed | 241,000 | 14 ms, over 1% failed | 5.0 s | 160,287 |

There was no wrong answer. The query nodes lost up to 13% of their processors to the hypervisor, and the indexers were 86 to 93% busy.
After the leader was destroyed, freshness was disturbed for 13 s and reads for 8 s. We had expected 66b59b2 to bring that under 5 s.
The likely cause is that the two remaining members had no capacity for the third's fills; a third partition was not tried.

**Fifth run (dc1be29)**, with cheaper fills ([query-cache](../decisions/query-cache.md)), three partitions and 24 query nodes. The cold start refused no read.

| Window | Reads/s | Read p50, p99 | Freshness p99 | Failed |
|---|---|---|---|---|
| 60 s, healthy | 260,500 | 10 ms, 50.2 ms | 138 ms | 0 |
| 60 s with three machines destroyed | 260,600 | 10 ms, 80 ms | 2.5 s | 465 |

Both targets were missed narrowly. Query nodes used 2.7 of their 8 cores, but their tunnel thread was 63% busy, so more and smaller machines
suit this network. After the leader was destroyed, commits were visible again after 5.5 s, and reads were slow for 6 s. We guessed that the new leader
had to update its identity mirror. It was zeroing an 858 MB head cache, on a machine where the first touch of a page is slow; the cache now grows on demand (58d87f1).
The hosts' remaining stalls of 240 to 620 ms had a related cause: see [write-stalls](../bugs/write-stalls.md).

**Later runs.** None had a wrong answer or a failed read in a measured window, and none met the target of 50 ms.

| Commit | Query nodes | Load generators | Read p50, p99 at 260,000 reads/s | Slowest second after the leader's loss: freshness; reads |
|---|---|---|---|---|
| d0c544e | 32 of 5 cores, with CUBIC | 20 | p99 of 250 to 400 ms; ended early | |
| d0c544e | 46 of 5 cores, 31 of them warm | 20 | 12 ms, 61 ms | 701 ms; 111 ms |
| 1c3c731 | 28 of 8 cores | 32 | p99 of 47 to 68 ms per 10 s, on one generator; ended early | |
| 1c3c731 with the heap changes of 1cba03f | The same, restarted; measured after 130 s instead of 180 | 31 of 32 reports | 8 ms, 52 ms | 901 ms; 85 ms |
| The same, directly afterwards | 27, warm; 15 s of warm-up at the full rate | 31 of 32 reports | 7 ms, 74 ms | |

- **Smaller machines were a wrong guess.** The tunnel and its kernel work take about 1.5 cores beside the process, so 5 cores were 78% busy and reads queued. One machine also lost 58% of its time to the hypervisor.
- **Recovery now meets its target.** The loss of a query node or a mirror was no larger than the noise between seconds.
- **Garbage collection set part of the tail.** On one query node the mean latency was 4 to 6 ms in ten consecutive seconds, and 27 ms in the one with a collection; the heap grew in the two before it.
  A query node now collects at nine times its live heap or at its memory limit, and a goroutine faults pages in ahead of the heap. The two were not measured apart, and the
  runs before and after differ in the warm-up, so the gain of about 7 ms is an indication only.
- **The rest is misses.** 16% of reads still waited for a fill in the fourth minute, and a fill takes 3 to 10 ms through the busy tunnel. The p99 falls as the caches fill: it was 37 to 45 ms in
  the last 15 s of the fourth run. The fifth was meant to measure that state, but new sessions and connections at the full rate made its first 20 s slow.

## Scaling of reads

Steps of 11 s on the warm network of the third run. The figure is answers per second.

| Query nodes | Offered: answered | Highest |
|---|---|---|
| 1 | 12,000: 12,200; 16,000: 15,700; 20,000: 18,800; 24,000: 19,800; 28,000: 16,100; 40,000: 19,300 | 19,800 |
| 16 | 192,000: 200,000; 256,000: 267,000; 320,000: 316,000; 384,000: 345,000; 448,000: 337,000 | 345,000 |

Later pages add 4% to the offered rate. Sixteen nodes give 109% of linear, which shows that the one machine was slower than the
mean, or that a single node waits more for fills: it refused 3% of reads even at 12,000/s.

At twice its capacity the single node kept 97% of its goodput, and peaked at 8.3 GB with a 12 GiB cache. One step on the way fell to
81%. Those answers took seconds, though, because the excess queued in the load generators and the tunnel, where the node
cannot refuse it. A last step of 52,000/s is left out, since its count includes a backlog answered after the load ended.

## Scaling of ingestion

Indexers with one member on one core were paused for 70 s under 8,000 commits/s. The rate is that of the first 10 s
after they resumed, and all were saturated. Accounts had about 20 records.

| Run | 1 partition | 2 | 4 | 8 |
|---|---|---|---|---|
| c291ac9 | 6,700/s | 8,100/s | 17,000/s | 37,700/s |
| 424bba1, with three separate views of one partition | 5,100, 3,800 and 2,000/s | | | 41,300/s |

The first run gave 70% of linear against its one machine, and 116% against two partitions. We repeated it with three
machines for the single partition: eight partitions are 102% of linear against the best of them, and 117% against the
mean of all four. A single core's rate varies more between machines than scaling loses.

| Partitions (first run) | Store per indexer | Identities | Change feed | Peak memory, with a 1 GiB cache |
|---|---|---|---|---|
| 1 | 920 MB | 84 MB | 524 MB (at its retention) | 1,217 MB |
| 2 | 315-342 MB | 79 MB | 527-544 MB (at its retention) | 849-893 MB |
| 4 | 116-120 MB | 75 MB | 355-370 MB | 706-769 MB |
| 8 | 57-68 MB | 59 MB | 172-199 MB | 549-653 MB |

Stored data falls at least in proportion; the larger stores had compactions pending. Memory does not at this size: it is
what the configured caches and queues reach, about 500 MB of which does not depend on the data.

With `mumble bench synthetic` (d0c544e), 600,000 accounts, 38 million records and 8,000 commits/s, on machines of 4 cores, and with 4 GiB of cache divided among the partitions:

| Partitions | Peak memory per indexer | Disk per indexer, at the end | Backfill |
|---|---|---|---|
| 1 | 6.7 GB | 4.2 GB | 188,000 records/s |
| 8 | 1.0-1.1 GB | 0.63 GB (mean) | 754,000 records/s, from two generators |

Memory falls 6.4 times and disk 6.7 times for eight times the partitions.

## Full-size fault workloads on one 8-core machine

| Workload | Load | Result |
|---|---|---|
| `replay` (597d6dc), with 5 hosts and less retention to fit the disk | 1,000 writes/s, 4,000 reads/s | Passed; figures in `docs/performance.md` |
| `migration` (498bea8) | 4,000 and 8,000 | First post after 0.9 s, but the machine was saturated: freshness p99 3.2 s broke P4 |
| `migration` (ab5f539) | 4,000 and 8,000 | Worse: ingestion fell behind, reads starved in the load generator, and the audit fetched 7 undamaged repositories. No wrong answer. |
| `migration` (810fb6c) | 1,000 and 2,000 | Passed; figures in `docs/performance.md` |
| `combined` (498bea8) | 2,000 and 3,000, purge 15,000/s | Converged with no violation, but saturated: a killed view was not ready for 94 s, and 975 undamaged repositories were fetched |

Both migration failures, and the fetches, come from a view that lags: the audit cannot tell a commit that is queued from one
that is lost. ebe2f02 makes it wait for a lagging stream, and the second run shows that this is not complete.

A bulk load outruns a view, which then leaves the relays' retention and recovers by repair at 1,500 to 2,700 repositories/s.

## Purges on many machines

**Batched (67e0d3a), the purges of `workloads/many-machines/failures.yaml`.** 4 hosts, 2 relays, 4 partitions of 3 members and 4 query nodes, on 8 cores each.
Contiguous deletes and takedowns met both targets, with a p99 of 93 and 154 ms, and a read p99 of 28 and 38 ms. Random deletes missed both: their p99 was 5.3 s,
and the read p99 rose from 20.2 to 41.3 ms.

Ten seconds into the random purge, every partition's leader demoted both relays for withheld commits. A view does that only if it has shed nothing
itself, so the commits were late or shed before or in the relays, and arrived by the head audit. That matches the freshness p99 of other
accounts, which stayed at 2.6 s. The largest host has about half of the accounts, and random deletes make frames of about 250 KB, so its tunnel is the suspect. That was not confirmed.

**The random purge alone (c6242db)**, on 4 partitions of one member and 2 query nodes, with 20,000 accounts and 10,000 reads/s. It passed
the first target: deletes took 0.9 s at p99, and other accounts' commits 0.87 s. The read p99 went from 30 to 82 ms, although only 2,500 cells/s were filled.
The largest host sent 120 MB/s and used 4 cores, and each relay sent 135 MB/s. A test with plain TCP gave the tunnel's limit: it is
one thread, and carries 135 MB/s in one connection and 235 MB/s in all. So this purge is close to the limit of these machines,
and fetching any commit a second time exceeds it.

**With the replay and the migration (9b86ebd)**, after relays stopped shedding, large frames were compressed, and the audit learned to tell queued
commits from lost ones ([head-audit](../decisions/head-audit.md)). There was no wrong answer and no violation, and all 53,141 repositories converged.

| Window | Deletes p50, p99 | Read p99: all; without one load generator | Freshness p99 |
|---|---|---|---|
| Before | | 150; 24-25 ms | 202 ms |
| Contiguous | 67 ms, 154 ms | 76; 24-25 ms | 133 ms |
| Random | 106 ms, 1.3 s | 32; 25-28 ms | 1.3 s |
| Takedowns | 95 ms, 150 ms | 27; 21-23 ms | 93 ms |
| Replay of 986,000 events, 1,065 repositories damaged | | 25; 19-21 ms | **5.9 s** |
| Migration, first post after 138 ms | | 129; 23-63 ms | 266 ms |

One load generator was up to 69 ms late at p99, so the other three are the better measure of reads. The purges met both targets.
**The replay failed its threshold.** The one connection from the second relay to its lying proxy carried only 40 MB/s, against 135 for the first, so
that stream fell 100 s behind in the random purge and stayed there. During the replay no relay had current commits, and the view fetched them from the hosts:
90,000 requests, and a constant freshness of 815 ms once it had switched. The connection used BBR; why it was slow is unknown.

**Again (d0c544e), with CUBIC and smaller machines:** 6 cores instead of 8 for relays, indexers and query nodes, and 4 instead of 6 for the proxies. There was no wrong answer or violation.

| Window | Deletes p50, p99 | Read p99 | Freshness p99 |
|---|---|---|---|
| Before | | 25 ms | 83 ms |
| Contiguous | 64 ms, 113 ms | 29 ms | 103 ms |
| Random | **3.4 s, 8.4 s** | 38 ms | **8.4 s** |
| Takedowns | 97 ms, 149 ms | 26 ms | 104 ms |
| Replay of 1,043,000 events; 932 fetches for 1,065 damaged repositories, all repaired 10 s after the fault | | 20 ms | 100 ms |
| Migration, first post after 139 ms | | 21 ms | 92 ms |

The replay passed and **the random purge failed**, so no single run has passed everything. Each relay and proxy moved 190 MB/s, close to the tunnel's limit, and other accounts waited as long as the
deletes, which points to the stream and not to the indexers. We did not keep the nodes' metrics, so that is not confirmed. A stream is one ordered connection: when its link is full, nothing can overtake a purge.

**One delete per commit (66b59b2).** 3 hosts and 3 relays of 4 cores, 3 views of 8 cores, and one load generator, beside 8,000 commits/s and 3,000 reads/s.
Of 50,000 deletes/s offered, 10,336/s were acknowledged, and the views had them all 18.1 s after the end. Other writes fell to about 3,800/s, with timeouts.
There was no wrong answer, and all 53,010 repositories converged.

## Three sites

`workloads/many-machines/three-sites.yaml`, with round trips of 70, 100 and 150 ms, 30,000 accounts and 8,100 commits/s. No run had a wrong answer.

| Commit | Machines | Freshness p50 | p99 |
|---|---|---|---|
| 810fb6c | Four load generators | 407 ms | 1,050 ms |
| c6242db | Hosts of 4 to 8 cores, relays of 4, views of 6; one load generator in the directory's site | 307 ms | 456 ms |
| c6242db | The same machines, with CUBIC instead of BBR, no slow start after idle, and send buffers of 32 MiB instead of 4 | 311 ms | 420 ms |

The first two rows differ in code, machines and the clients' position, so the gain has no single cause. We had guessed that BBR's
periodic probe and the send buffer set the tail. They account for 36 ms at most, in one pair of runs. The rest is round trips: in the last two rows a
commit from the far site needs 50 ms to reach its host, 50 ms to reach a relay, 50 ms to reach the far view, 100 ms for that
view's barrier and 50 ms for the response, which is the median.

## The whole network on 100 machines

**First rehearsal (b1ca347)**, `workloads/many-machines/network-100.yaml` on 104 machines in three sites. It was ended after 140 s, because sign-ups
fell from 2,000/s to about 30/s. A follower of the largest host had 806 requests waiting for a connection to its leader. It opened one TLS tunnel per concurrent
request, the handshakes timed out on its busy machine, and each was repeated. Forwarding now uses one HTTP/2 connection (4bedc05). The run also showed that
25 idle members use half of a 2-core machine, at about 320 TCP segments/s each. There was no machine time for a second rehearsal; the run on
1,000 machines is in [whole-network-run](whole-network-run.md).

## The load generator's share of the read tail

All runs above had a load generator whose garbage collections delayed its own requests ([load-generator-model](../decisions/load-generator-model.md)). Without those,
`view-0` of the whole network served 260,200 reads/s from 24 query nodes at a p50 of 9 ms and a p99 of **55 ms**, with no failed read. Its caches had filled for 105 to 165 s, it had
337,502 accounts, and the generators were themselves 10 ms late at p99. That is the fifth result between 50 and 74 ms, so the target of 50 ms is not met.
