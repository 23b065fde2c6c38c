# One view of 16 million accounts

The target was 30 million accounts. The machine budget limited the run to 16 million, so **30 million was not measured**. It ran once, at 1cba03f:
`workloads/synthetic/large.yaml` with 16 million accounts, 8 generators and hosts, 20 partitions and 3 query nodes. One account had 8 million followers.

Indexers and query nodes were the real binary, with the app `following` and one member per partition. The directory, hosts and relays were
generated ([method](../decisions/synthetic-hosts.md)), so freshness lacks a real host's fsync and a real relay's verification. The workload sizes an indexer at 4 cores and a query node at 8.
Three generators had 8 cores and five had 4. The machines are VMs at one site, whose speed varies by up to a factor of two and whose network is a tunnel on their own cores.

## Backfill

| Figure | Measured |
|---|---|
| Data | 16,000,000 repositories, 1,015,801,156 records |
| All identities validated; all repositories stored; all partitions ready | 91 s; 367 s; 462 s |
| Rate | 4.3 to 5.4 million records/s while all partitions fetched; 2.2 million overall |
| Indexer CPU | 17.4 µs per record, identities and lists included |
| Disk at the end of the run | 107.9 GB: 6,741 bytes per account, 106 per record. The largest partition peaked at 8.5 GB. |
| Resident size at the end | 151.2 GB: 9,448 bytes per account, 149 per record. The largest indexer peaked at 8.7 GB in the backfill. |

The resident size is mostly the configured 5 GiB cache of each indexer, not a cost of the data. Disk includes identities, Raft logs and change feeds.

The slowest partitions set the time: 15 of 20 were ready after 323 s, and the last 139 s later. Slower machines are the likely cause; the nodes' own logs were not kept.
Identities were merged with the indexers on 20 of 80 cores, probably limited by the generators' signing, so that phase says little about the view.

## Under load

8,000 commits/s, 4,008 reads/s of 11.4 KB on average and 133 probes/s, for 120 s after a warm-up of 30 s.

| Window | Freshness p50, p99 | Read p50, p99 | Cores of the indexers, query nodes |
|---|---|---|---|
| Healthy, 30 s | 36 ms, 83 ms | 11 ms, 54 ms | 15.5, 4.2 |
| Damage and repair, 60 s | 40 ms, 242 ms | 11 ms, 111 ms | 21.3, 4.6 |
| Migration, 20 s | 37 ms, 69 ms | 7 ms, 46 ms | 16.6, 3.9 |

![Latency over time](images/large-view.svg)

- **Repair.** 600,000 repositories each lost a commit within 16.8 s. The last was fetched 20.2 s after the first damage, and the last of 2,986 timed ones was
  repaired after 20.3 s. From its own damage, a gap took 0.68 s at the median and a final commit 3.7 s; the longest took 5.2 s. All were repaired from commits, and
  no undamaged repository was fetched. The view kept pace with the damage, so this is not its highest repair rate. In the worst second, read p99 was 312 ms and freshness p99 645 ms.
- **Migration.** The first post on the new host was in 100 followers' timelines after 74 ms at the median and 107 ms at most, 115 ms after the move began. The
  view fetched that one repository. `followersCount` was exactly 8,000,000 before and after.
- **Failures.** 1 of 481,014 reads: a `getAuthorFeed` of the migrating account got status 400, as is expected while it is withheld.

## Checks

| Check | Count | Wrong |
|---|---|---|
| Status and structure of responses, warm-up included; their posts compared with the seed | 553,338; 11,072 | 0 |
| Final heads, of every damaged repository and a sample | 635,511 | 0 |
| Final listings; their records | 56,831; 3,796,212 | 0 |
| `mumble check`: repositories; signed roots; view reads; probes in the healthy window | 1,503; 17,944; 1,634; 3,760 | No violation |

## Generators' pauses

In two trials with 600,000 accounts, an in-process commit had a p99 of up to 410 ms, in bursts every 2 to 3 s. A local trace showed garbage collections of 150 to 250 ms at a similar
period. This run's generators had `GOGC=off` with a memory limit, and a quarter of the commit rate each; that p99 was 2 ms in the healthy window. The two changes were not measured apart.

## Extrapolation to 30 million accounts (not measured)

With the same 800,000 accounts per partition it takes 38 partitions, about 200 GB of disk and 9.2 core-hours of indexer CPU, and about the same 8 minutes if the hosts keep up.
The repair and the migration did not depend on the total in any way that we know. Reads do: one that misses the cache asks every partition for counts, and waits
for the slowest. With 20 partitions the indexers already used 15.5 cores for 4,000 reads/s and 8,000 commits/s, so we expect that fan-out to be the first limit.
