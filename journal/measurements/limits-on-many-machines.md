# Purges and a view of 30 million accounts, on many machines

[The previous runs](final-runs-on-many-machines.md) left two questions that 32 cores cannot answer.

1. With archived commits as the default, and an S3 server in each site, do the hosts accept both purges of `many-machines/overload.yaml`, and does every view show them
   within 10 s? That needs distance, and processors for each role: 33 machines.
2. Once a query node limits its calls to each partition, does one view of 30 million accounts answer 200,000 reads a second on 30 query nodes?
   `synthetic/target-30-query-nodes.yaml`, on 75 machines. Its data alone is 208 GB.

[The method](where-the-time-goes.md#method) is unchanged: AMD EPYC VMs whose speed varies by up to a factor of two, and whose network is a tunnel on their own cores. Each figure is from one run, and
the figures of 2ed7ce04 are from the previous runs, on other machines. So these runs do not separate a change's gain from the machines' speed. Each linked decision has its own gain from one machine.

## A view of 30 million accounts

| | 2ed7ce04, 14 query nodes | 2ed7ce04, 30 | 9685a5a7, 30 | e45ecd77, 30 |
|---|---|---|---|---|
| Cores of a partition; of a query node | 6; 8 | 6; 6 | 6; 8 | 8; 8 |
| Reads answered per second in the window `medium` | 77,600 | 12,200 | 66,000 | 81,800 |
| At the peak | 111,000 | 27,600 | 54,200 | **246,000** |
| Failed there | 47% | 84% of the run's | 71% | None |
| Repair of 600,000 repositories, s | 96 | 81 | 102 | 22 |
| Thresholds met, of 10 | 1 | | 1 | 6 |

Neither new run had a wrong answer, or fetched an undamaged repository. They decoded 33,574 and 98,349 responses, and each compared 636,304 heads and 57,049 listings. Their histories were not checked.

### The first run still collapsed

It had [the limit of calls](../decisions/calls-in-flight.md) and [the filters of lists](../decisions/list-filters-in-query-nodes.md), and the small workload passed. I expected about 200,000 reads a second.
The partitions' processors were saturated from a minute before the measurement, while the query nodes were half idle.

- A query node loaded 11 cells for each answer, where about 4 are needed. [A read that one partition refused had already cost the others their work](../bugs/refused-reads-take-the-partitions-time.md), so the caches never became warm.
- A partition spent half of its time in the store, for 29% of its queries. The small workload's stores fit in their caches, and hid that. [Its fills now cost half](../decisions/fills-of-a-large-partition.md).

I suspected the `posts` index, which had just lost its rows, and the fixes since 2ed7ce04. The profiles implicate neither. The second run had both changes, and two more cores in each partition. A partition used only 2.4 of them.

### Where the time goes

| In the second run, ms | Typical (p50) | Slowest 1% (p99) | Limit |
|---|---|---|---|
| A read at the peak | 12 | 104 | About 4 for a warm read, which is the least round trip of this network; as much again for each round of fills |
| A timeline, in the whole run | 7 | 86 | |
| A page of followers, which asks every partition and then loads the profiles | 39 | 236 | |
| Freshness at the peak | 58 | 150 | 37 at the median, as measured without reads |

| Machines, at the peak | Count × cores | Computing, % | Kernel | Network | Disk | Stolen (most) | Idle (least) | What they wait for |
|---|---|---|---|---|---|---|---|---|
| Query nodes, first run | 30 × 8 | 30 | 17 | 10 | 0 | 2 (18) | 42 (27) | Calls of fills: 100 ms at one node |
| Partitions, first run | 20 × 6 | 53 | 13 | 10 | 1 | 3 (14) | 20 (15) | A processor |
| Query nodes | 30 × 8 | 28 | 17 | 12 | 0 | 4 (20) | 39 (25) | Calls of fills: 3.4 to 17 ms, by node |
| Partitions | 20 × 8 | 23 | 13 | 9 | 1 | 3 (15) | 52 (37) | Requests. A fill takes 0.6 ms at one of them. |
| Generators | 24 × 6 | 27 | 16 | 14 | 0 | 2 (16) | 40 (28) | |

A read costs 390 µs of CPU time in all nodes together, beyond their ingestion. The query nodes are still filling their caches: one held 3 of its 12 GiB at the end of the peak, and loaded 3 cells for each answer.

**The slowest reads are on slower machines.** The mean read took 4.7 ms in the fastest query nodes, and 14 to 22 ms in six. Five of those lost 9 to 20% of their time to their host, and the sixth needed the most processor time.
46% of the reads wait for a fill at one sampled node, and a call takes 6 ms there, of which the partition works for a tenth. So what stands in the way of a p99 of 50 ms is the rounds of fills over this network. Fewer rounds, or a warmer cache, were not tried.

| Backfill, s | Half of the partitions | 90% | The last | Query nodes ready |
|---|---|---|---|---|
| First run, 120 cores | 598 | 716 | 722 | 857 |
| Second run, 160 cores | 441 | 513 | 525 | 613 |

The partitions computed for 63% of that time in the second run, and were idle for 13%. Their processor time, spread evenly, would take 361 s.

**Not measured:** the new version with 14 query nodes, so whether more nodes ever answer fewer; and its capacity, because it answered all that was sent.

## `overload.yaml`

33 machines, seed 41, with `sync` commits and the outages as pauses. The directory's archive was in `east`. The views' disks had 8 GiB. No read failed, no answer was wrong, and `mumble check` found no violation in 323 repositories of each run.
**After the first run, every machine of hosts and load generators had 8 cores,** instead of the 4 or 6 of the topology, and the relays had larger disks.

| | 2ed7ce04, `async` | 9685a5a7 | e45ecd77 | 73c3e88d |
|---|---|---|---|---|
| Thresholds met, of 19 | 12 | 13 | 15 | 15 |
| Healthy freshness p99, ms | 614 | 435 | 366 | 384 |
| Batched purge p99 in the three views, s | 1.0, 16, 27 | 1.3, 1.7, 3.1 | 0.5, 1.3, 9.3 | **0.5, 0.6, 0.7** |
| Single deletes that failed | 0.06% | 21% | None | 14% |
| Other writes in that window: failed; p99, s | | 425; 10.4 | 0; 0.85 | 1; 5.9 |
| Single purge p99 in the three views, without the failed deletes, s | | 17, 16, 16 | 1.2, 13, 31 | 12, 12, 12 |
| Freshness p99 after the directory's outage, s | 45 | 13 | 13 | 16 |

The first run showed [refused batches that came back through followers](../bugs/refused-deletes-return-through-followers.md), and [relays that stalled on a full disk](../bugs/relay-on-a-small-disk-stalls.md).
The 9.3 s of the second was probably [a stale limit](../bugs/promoted-worker-keeps-a-stale-limit.md). Each demotion that was looked at, in the first and the last run, followed the lying relays' withholding.

### Where the time goes, in the last run

| Phase in the healthy window, ms | Typical (p50) | Its limit | Slowest 1% (p99) | Its limit |
|---|---|---|---|---|
| The host has answered | 108 | | 227 | |
| The first view shows it | 177 | | 288 | |
| Two of the three views | 201 | | 328 | |
| **The last view: freshness** | **288** | **254** | **384** | **302** |

| Machines: computing, kernel, network, disk, stolen, idle, % | Healthy | Batched purge | Single purge |
|---|---|---|---|
| The largest host | 8, 7, 5, 3, 6, 71 | 10, 7, 5, 3, 4, 71 | 17, 10, 7, 3, 7, 54 |
| Other hosts | 12, 12, 8, 7, 5, 56 | 14, 13, 9, 6, 3, 54 | 22, 17, 10, 5, 2, 45 |
| The busiest of those | | | 42, 29, 15, 3, 1, 10 |
| Relays | 15, 13, 9, 1, 6, 56 | 20, 15, 10, 1, 8, 45 | 29, 19, 11, 1, 6, 34 |
| Indexers | 12, 7, 6, 2, 0, 74 | 21, 9, 7, 2, 0, 60 | 33, 12, 8, 2, 0, 44 |
| Views of one process | 31, 11, 10, 1, 2, 45 | 49, 14, 10, 1, 1, 24 | 54, 13, 10, 1, 0, 22 |

### What stands in the way of the single purge

**No run had it in every view within 10 s.** In the second, the hosts accepted all of it, and [the views of one process lacked processors](single-purge-in-a-view.md). In the third, a host was last.

That host's leader shared a machine with three other hosts' members. The machine was 12% idle in the second run and 10% in the third, with its tunnel's thread at 0.9 cores, while machines that had only followers were 60 to 70% idle.
In the third run that leader refused 6,400 deletes a second, and most failures were timeouts of the client. So the second run passed with almost no margin. The three views of the third run were equally late, so the hosts' delay hides what their own changes gain.

The hosts also answered 18 ms later in the third run's healthy window, which makes a purge hold more connections. I suspected the three changes of hosts between those runs: 65fd6f56, 0710bfbb and 78211e1e.
On one machine they are not the cause. I ran `purge-single-connection-limit.yaml` with `hostReplicas: 3` and three processors for each member, before and after them, alternately on an otherwise idle VM of 32 cores. No write or delete failed.

| Four runs of each | e45ecd77 | b3ba5c42 |
|---|---|---|
| Write p50 before the purge, ms | 7.1, 7.5, 13.6, 10.2 | 5.6, 15.8, 7.6, 9.5 |
| Other writes' p99 during it, ms | 591, 169, 266, 292 | 145, 666, 210, 252 |
| The deletes' p99, s | 2.6, 0.5, 2.4, 1.9 | 0.4, 3.2, 0.6, 1.6 |
| CPU time of the run, s | 365, 333, 339, 343 | 335, 334, 335, 343 |
| Time that the VM waited for its host's processors, s | 4, 25, 71, 70 | 1, 167, 2, 55 |

The write p50 follows the last row, not the version. This leaves out distance, S3 and several hosts on one machine. The next step is the run on many machines, with one leader on each.
