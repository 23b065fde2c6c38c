# Loading 2 million accounts into 25 views

## Problem

The run on 1,000 machines can last about 16 minutes, of which the traffic needs 8. Earlier loads had outrun a single view, which then
recovered by repair at 1,500 to 2,700 repositories/s: 12 to 22 minutes for 2 million.

All figures are from one shared 32-core machine at a load average of 36 to 240, one run each. CPU times are usable; rates are lower bounds.

## Cost per account

| Role | Sign-up (e36fa1c and before) | One commit of 15 records | Both, with the final mix of 13 records (e36fa1c) |
|---|---|---|---|
| Directory | 390 µs | | 370 µs |
| Host, one member | 780 µs | 720 µs | 1,700 µs |
| Relay | 310 µs | 120 µs | 410 µs |
| View | 390 µs | 810 µs | 700 µs |
| Stream | 1.0 KB | 6.3 KB | 6.6 KB |

The first two columns are from 120,000 accounts with `GOMAXPROCS=32`, the last from 300,000 with 8. Half of the view's 810 µs was
contention in concurrent memtable inserts. With 15 µs per KB for the machines' network, a view of 8 cores should take 6,000 to 7,000
accounts/s (calculated). The same calculation moved the relays from 4 cores to 8.

## Options

| Option | Verdict |
|---|---|
| Start the views after the load, and let them backfill | Reasoned only. A backfill was measured at 6,600 repositories/s, which is no faster, cannot overlap the load, and makes each host export everything 25 times. |
| Partition the 24 small views over machines of one core | Four partitions took 1.8 ms per account together, against 1.2 ms for one process, and the one that serves the barriers reads the whole directory on its single core. Not used. |
| Load at the pace of the slowest view | Built. A share may be four blocks of accounts ahead of the last one that every view has. It costs one request per view and block. In the run of 300,000 the view fetched 412 repositories. |
| Overlap sign-ups and records | Built. Sign-ups are bound by the directory and records by the views, but a follow needs its subject's DID. Only the accounts that anything refers to are now created first; each other one is created just before its records. Calculated gain: from about 520 to 350 s. Not timed apart. |
| 60 follows for every account | 120 million records are about five times too many. A tenth of the accounts are active, with 61 records; the others have 5.5 and no followers. |

## The directory's export

We expected the views to be the limit. The first measurement showed each consumer downloading 4 KB of export per new account, for an entry of
1 KB: overlapping barriers fetched the same entries. With 31 consumers it was 10 KB, barriers timed out and were repeated, and the load collapsed.

| Rehearsal, 10,000 accounts | Sent by the directory | Barriers that failed | Load |
|---|---|---|---|
| 4577a32 | 3,179 MB | 414 | 87 s |
| After 620210a, which reads each entry once, compressed, from any member | 89 MB | 42 | 27 s |

The machine was busier during the first, so the times overstate the gain.

## The final check

Two million heads in 25 views are 50 million requests, at 125 to 190 µs of a view's CPU each: over 30 s of all eight cores of every view (calculated), and
longer on a slow machine. Each account is now compared with its host and with two views in rotation, and
every damaged, purged, named or recorded one with all 25. That is about 5 million comparisons. One view answered 47,000/s here.
A divergence of one ordinary account in one view is so found with a probability of 8%, and one of 100 accounts almost surely.
A further pass compares as many accounts in the other views as a fixed time allows, and `heads_compared` gives the total.

The first pass asks once and puts differences aside. Before, the first account that did not converge ended the check of all others.

## Rehearsal on one machine

`network-100-topology.yaml` with 100 launchers on loopback addresses, four shares, 400 hosts (three of them replicated), 3 relays with 9 mirrors and 25
views: 459 processes and 37 GB. The workload was `network-100.yaml` with 10,000 accounts, 200 commits/s, 1,000 reads/s and a fifth of its times.

| | 4577a32, load average 240 | e36fa1c, load average 145 |
|---|---|---|
| Freshness p50, p99, through all faults | 3.9 s, 10.8 s | 64 ms, 435 ms |
| Read p99, failed reads | 6.0 s, 679 | 161 ms, 0 |
| All 200 damaged repositories repaired after | 16.4 s | 10.0 s |
| First post after the migration | 11.8 s | 650 ms |
| Purge p99 | 11.9 s | 410 ms |

Both confirmed every fault and converged, with no wrong answer and no violation. The network was ready in 5 s. A relay had up to 1,243 open files and
the directory's leader 2,389. The hosts used 7 cores, or 17 ms per second each, almost regardless of the load; the head audits of 28 consumers are the
probable cause. Delays between sites were not rehearsed, since the machine has no `netem`.

Reading the code for this size found three more faults before any run did:

- The launcher probed nodes one at a time, which between sites would have taken minutes for 1,300.
- A sign-up whose response was lost was repeated, refused because its handle was taken, and ended the whole load.
- One share read the metrics of all nodes twice every 5 s.

## Rehearsal on 104 machines

Sign-up fell from 528 to under 100 accounts/s per share, and ended with a timeout. Requests rotated over each host's members, and the followers of the largest host
opened a TLS tunnel for each one that they forwarded. The loader made it worse: its workers were shared, so all of them ended up waiting for that host, which then had
up to 4,096 requests in flight. Now each host has its own part of the workers, and `preferLeaders` avoids the forwarding. Neither was timed by itself.

## A silent member

A request to a destroyed machine waited for its whole timeout of 10 s. A shorter timeout would repeat every slow read of an overloaded node, and
`TCP_USER_TIMEOUT` misses a paused process, whose kernel still acknowledges (both reasoned only). Instead, a member that has answered nothing for 250 ms is asked for
`/healthz`, and if that takes 600 ms more, all its connections are closed and the requests go to other members.

That made `replicated-quick` report deleted records that came back. The history showed the cause in the client: a create was abandoned at a paused
member, acknowledged by another and deleted, and the paused member executed the first attempt when it resumed. The host was right, since a request of
unknown outcome may take effect at any later time. The generator no longer deletes a record whose creation it repeated; no check was relaxed.

## File descriptors

The machines allow 20,000 open files. A load generator could open 1,024 connections to each of 28 query nodes, which probably explains the one that lost
its connections in `scale-out.md`; that was not reproduced. The pools now share half of the limit, and a failed dial is reported with its error.
