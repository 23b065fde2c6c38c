# Deferring commits instead of dropping them

## Problem

A view under load dropped bulk commits and fetched them from the hosts, which cost more than the commits had. Shedding, a bulk window, a backlog detector,
pacing and heads-only failover each inferred overload separately, and [purge-margin.md](purge-margin.md) found no constants that suited two workloads.

## Two designs

- **Spool** (b615bf5). A bulk or old frame waits unverified, in memory or in an unlinked temporary file. The stored cursor stays behind it. Copies from two relays
  share their bytes by a hash that leaves out the sequence number. Queues are per account *and relay*, so forged frames delay nothing.
- **Announcements** (9c88122). The relay sends about 150 bytes in place of a frame above 20 KiB, and the view fetches it by sequence number shortly before its turn.
  I chose that over a second cursor, which would deliver in the log's order and so could not be fair by account. It uses the same queues.

Figures are from virtual machines with 8 vCPUs, whose speed differs by up to a factor of 2, over tunnels that lose packets above about 40 MB/s. The view has 4 processors and
shares its machine with the load generator. **The versions ran on different machines, so small differences mean nothing.**

6,000 commits/s, 3,000 reads/s and 50,000 random deletes/s for 25 s, with the view 70 ms from its relays and hosts. One line per run:

| Version | View's cores before the purge | Other accounts' freshness p99, s | Failed reads | Repositories fetched from hosts |
|---|---|---|---|---|
| bbd5010 | 3.2 | 10.0 | 26% | 6,515 (873 MB) |
| Spool | 1.6 | 12.9 | 0 | 46,227 (1.1 GB) |
| Spool | 3.0 | 4.3 | 0.06% | 2 |
| Announcements | 3.3 | 1.8 | 0.13% | 0 |
| Announcements | 2.7 | 0.68 | 0 | 0 |
| Also one fair queue (5c7441d) | 2.9 | 0.91 | 0 | 0 |
| Also an adaptive background share (dropped) | 2.2 | 0.76 | 0 | 0 |
| The same | 3.0 | 29 | 2.5% | 0 |
| 936bc43, twice | not recorded | 0.94, 0.78 | 0, 0 | 0 |
| 936bc43, twice, on a machine that had stolen time and was overloaded before the purge | 3.2 | 60, 56 | 7.9%, 3.6% | 0 |

I had expected the spool to be enough. It was not, because the *link* was full: two copies of each bulk frame delayed the live ones in TCP, the streams became 10 s late, and
the audit took them for down. I kept both designs at first; the spool was removed later (see below).

After a 30 s pause of the directory at the same rates, bbd5010 failed 3.1% of reads and fetched 57,874 repositories (one run). 936bc43 failed none in four runs, and fetched the commits of
0 to 11. Its read p99 during the catch-up was 73 to 92 ms, **against a threshold of 50**. Several of these runs also fetched up to 2,048 exports; where I checked, that was before the
outage ended, and probably the first listing of new hosts.

## Wrong guesses about who is bulk

1. *An account with a long or old backlog is bulk.* After one stall, busy ordinary accounts shared the background equally with 2,000 purging ones, got less than their own rate, and stayed
   40 to 58 s late, while a flood of small commits kept the fast path. Now size and age *on arrival* decide, and under congestion everything takes one fair queue.
2. *Hosts get equal shares.* The largest host has a third of the traffic, so its ordinary accounts would starve first (reasoned). Shares now follow account counts.
3. *Storing costs three times the verification.* For deletes in small repositories it was about 13 times. The charge is 40 µs per record.
4. *Catch-up can be background work.* On a saturated view that gave 1,700 to 3,100 commits/s against 8,000 arriving. It is now promoted after 10 s. **That change was not measured.**

## Thirty machines in three sites

`workloads/many-machines/overload.yaml`, with round trips of 70, 88 and 142 ms. Outages paused the processes.

**One run with the spool only**, before corrections 1 to 4. There was no wrong answer, every repository converged, and the damage of 1,254 repositories cost 1,018 fetches per view.

| Window | Freshness p99, s | Read p99, ms | Note |
|---|---|---|---|
| Before | 0.56 | 50 | |
| Burst; after it | 5.6; 0.54 | 681; 60 | A single-process view applies about 16,000 commits/s |
| Batched purge | 0.97 | 517 | Deletes took 10.9 s at p99, in the slowest view |
| Single purge | 58 | 5,939 | Hosts acknowledged 33,000 deletes/s. The generators lagged. |
| Replay; import | 16; 1.6 | 1,050; 581 | The replay still had the purge's backlog |
| After the directory outage | 40 | 3,482 | 3 or 4 fetches per single-process view |
| Relay outage; host outage (unaffected accounts) | 13.8; 0.47 | 568; 42 | Repair ran at about 4,600 repositories/s |

0.2% of all reads failed. One TCP connection did not carry the stream across 142 ms, so that view's second relay fell 4 minutes behind and was useless in the relay outage.
The likely limit is the send buffer of 4 MiB. Several connections by slot range would lift it, but need a cursor and watermarks each, and were not built.

**Three simultaneous runs at 936bc43 were worse, and all failed.** I lost the load generators' reports, so only the nodes' metrics remain. Of the six single-process views, three were still
about 5 minutes behind at the end, at the limit of their memory budget. One, whose nearer relay lagged 9 to 17 s, fetched 230,000 repositories before any outage. One had a backlog for minutes
and recovered, and one behaved as in the first run. 21 of the 90 machines had 6 to 39% stolen time, and one view could not keep up even before the first fault. The read path, the scheduler and
the streams' congestion control had changed as well, so **I do not know how much is the machines and how much a regression.** Two suspects in this design:

- Under congestion both copies of every commit are queued and later spooled, which costs more than the fast path. A view near its capacity may therefore stay congested.
- A stream that is over 10 s late counts as down, even if the view's own link or machine is the cause in a way that its reader cannot see.

## What the thirty machines' metrics showed

Plotting those runs' scheduler, stream and backlog metrics over time gave four causes. Stolen time was not among them: the views that collapsed had at most 4%.

| Evidence | Cause | Change |
|---|---|---|
| The relay at 142 ms fell up to 260 s behind, and gained nothing at the ordinary rate | A send buffer of 4 MiB carries about the 21 MB/s of 8,000 commits/s there, so no backlog ever drains | A relay also announces every commit that is over 500 ms old. The view fetches those that it lacks over 8 connections. |
| Views applied 1,000 to 5,000 commits/s while they wrote 10 GB to the spool | Fills and resumed reads were two tenants of the live class, so ingestion had a fraction of its share; and old commits were background work | Fills have their own class. Late commits are live work. **The spool is gone** (4ee0572 has it): a backlog stays in the relay's log, at 256 bytes a commit in the view. |
| The collapse began with the single deletes | Hosts merge about 10 of them into a commit below 20 KiB, which counted as live | A commit of more than 4 operations is bulk |
| 648,000 fetches | See [head-audit.md](head-audit.md) | A stream is waited for while it advances |

These changes were measured only together. Without the spool, a *standard* relay's backlog waits in memory, and delays that relay's live commits once its share of the budget is full.

The later runs have each lying relay on its relay's machine, with its log in memory, and six load generators. They are not strictly comparable with the earlier ones.

| Run | Views | Result | Cause, and the change that followed |
|---|---|---|---|
| 5 (fd7c672) | 7 vCPUs | The far relay stayed within 0.4 s. The views fetched 1,084 and 1,175 repositories, and caught up on a directory outage at 14,000 to 22,000 commits/s. The other outages were not injected. A relay fell 10 s behind on idle processors, and the views fetched 51 and 107 repositories that it had reordered. | Each bulk worker waited a round trip for its barrier. A frame now gets its turn only after the barrier, which also replaced 128 live workers by one per processor. |
| | | The largest host exited during the single deletes | The generators' connections took all its file descriptors. Nodes and generators now limit them. |
| 6 (about d460531) | 7 vCPUs | One view applied 3,000 to 6,000 commits/s and was behind for 4 minutes. It fetched 1,069 repositories before its relays' outage. | Apply and compaction had just begun to take turns in the live class, which needed half of the processors and had a third. Its weight is now doubled. Also, **the load generators' polls for the end of a drain were 1.2 million of that view's 3 million requests**. |

Three more runs had views of 8 vCPUs, whose machines were 53 to 78% busy before the faults. **None met all 19 thresholds.** In each, every repository converged, and no answer was wrong.
Some machines had up to 43% stolen time.

| | Run 7 (3468424), seed 41 | Run 8 (about 9a23ec9), seed 42 | Run 9 (the same), seed 43 |
|---|---|---|---|
| Thresholds met | 10 | 13 | 10 |
| Failed reads, of 6.2 million | 73 | 157 | 17 |
| Most fetches of a view, for 1,254 damaged repositories | 1,067 | 1,051 | 1,071 |
| Freshness p99, s: before | 0.49 | 0.53 | 0.44 |
| In the burst; after it | 5.5; **3.1** | 2.7; 0.39 | 4.0; 1.5 |
| Batched purge; single purge | 0.92; **5.9** | 0.95; **3.9** | 1.0; **5.0** |
| Replay; import | 0.96; 1.2 | 0.81; 1.8 | 0.62; 1.1 |
| Unaffected by the relay outage; by the host outage | **5.5**; 0.44 | 1.2; 0.41 | **3.4**; 0.45 |
| Read p99, ms: before; batched purge; single purge | 46; 66; **182** | 26; **84**; 39 | 18; **75**; **82** |
| Batched deletes, p99 in s: partitioned view; slowest view | not recorded; **25** | 0.50; **21** | 0.50; **30** |
| Single deletes that failed; deletes per commit | **0.6%**; 11.2 | **8.8%**; 11.6 | **8.4%**; 10.9 |
| Single deletes, p99 in the partitioned view, s | not recorded | 12 | 11 |
| Windows after a fault in which writes were still slow | **2** | **1** | **2** |

- In run 7 three probes stayed invisible for a minute in a view with idle processors. To spread a backlog over its connections, a request took a quarter of the waiting repositories, and so
  never the busy ones, which the fair queue puts last. A request now takes all that fit. From run 8 on, a single-process view also
  collects garbage less often: 45 times in a run instead of about 116, **for 14.5 GB of memory instead of 8.8**.
- In the single purge, the machines of the hosts' leaders were 75 to 93% busy and their tunnels lost packets, and ordinary writes took 3.4 to 4.3 s at p99. Why more deletes failed after run 7 is not known.
  A host's stream also reached the farthest relay 4 to 12 s late. Rotating the members' placement did not spread the leaders.
- The burst was slow when the largest host's leader had about 20% stolen time.
- A single-process view catches up on the directory outage at 15,000 to 21,000 commits/s, so that the slower one had not always finished when the relay outage began.
- A view whose two relays were both paused made 111,000 to 127,000 fetches, until they had caught up on what it had fetched.

## A small view became worse

The two workloads of the first section ran again on three pairs of machines each: one for the hosts and relays, and one for the load generator and a view of 4 processors. The builds took turns on
the same machines, once each.

| Build | Distant purge: failed reads, %; freshness p99, s | Directory outage: failed reads, %; read p99 in the catch-up, ms |
|---|---|---|
| 4ee0572, with the spool | 0.04, 0, 0; 3.0, 0.65, 1.4 | 0, 0, 1.3; 70, 34, 196 |
| About 9a23ec9 | 10, 3.7, 0; 11, 7.4, 2.4 | 2.6, 3.9, 4.8; refused, 597, 422 |
| The same, but compaction takes no turns | 11, 0, 0.9; 17, 2.4, 3.3 | 6.6, 0, 3.6; refused, 23, 548 |
| The same as the second, without search terms, detached replies and `associated` | (92 reads), 0, 0; (3.6), 1.7, 1.9 | (302, 0 and 705 reads; 553, 343, 379) |

I stopped the runs in parentheses too early, so those figures are from their progress lines. There seem to be two causes:

- The [new indexes](search-index.md) saturate this view before any fault: it needs 3.3 to 3.9 cores, against 2.3 to 3.4 at 4ee0572. Without them no read failed before the fault.
- **A catch-up is now live work, and takes the readers' processors.** That ended the collapse on thirty machines, and it is the wrong choice here. The next design to try gives a catch-up
  the live class only at the rate at which commits arrive, and background turns beyond that.
## Simulation

`TestEngineInVirtualTime` runs the real engine and scheduler on a simulated clock, with a sink of 1,000 records/s and links with latency and bandwidth. Verification takes no simulated time,
so it could not show guesses 3 and 4. It found that small commits at five times the capacity delayed others by 5.7 s in the output queue. Of eight bugs put back, it caught
seven. With the audit blind to deferred commits it still passed, because the repair waits for them too; I added a check of the repair markers, and did not repeat that mutation.

## Not achieved

- The overload code is still larger than the 500 lines that it replaced: 1,065 lines, down from 1,250 with the spool.
- Applying a run of one account's commits as one step was not built. In a profile of a catch-up, signatures were 4.6% of the view's time and the state machine 3.7%.
- The engine's parts are separate types, but still share one mutex.
