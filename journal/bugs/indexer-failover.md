# The failover of an indexer under read load

## Problem

When a partition's leader vanished at 250,000 reads/s, freshness recovered after 7 and 13 s ([scale-out](../measurements/scale-out.md)). An election takes
under a second.

## Causes

**Reads made the new leader's work.** Every read whose revision was 150 ms late called the leader for a barrier, hedged to three members, and waited
up to 250 ms for the answer although the revision could arrive first. A query node now has at most three barriers in flight for each partition,
and a late read joins the next one without waiting (20f5ea7). In the next run on separate machines, one node made 12 in the whole failover.

**During an election no member is ready**, so callers ranked the vanished one with the others, and a feed could spend 1.2 s on it. Members that answer
now come first (fad4e36). Found by reading.

**Fills** competed with the catch-up; see [fill-cost](../decisions/fill-cost.md).

With these, SIGSTOP of a leader on one shared machine (2 partitions of 3 members, 4 query nodes, 700 commits/s, 1,500 reads/s) gave a freshness
p99 of 629 ms in one second, and reads were not disturbed. With the same 5 cores saturated, a backlog shrank by only 0.25 s per second: recovery needs
spare capacity. The changes were not measured apart.

**The new leader cleared its head cache.** On separate machines the same code still took 5.5 s. We suspected the identity mirror and the barrier gateway.
The metrics showed instead a leader that, 3 s after its election, had no relay connection, and whose resident size had grown by 729 MB. Its engine allocates a tenth of
`--cache-bytes`, 858 MB there, and Go clears such an allocation if it begins in memory that was used before. These machines take about 4 s to
fault in that much. The local test had a cache an eighth of that size. The cache now has 1,024 shards that double as they fill (58d87f1).

Reads suffered after that delay too, with a p99 of 180 to 740 ms for 6 s. The new leader had no engine, so it had ended its feeds as idle; the one
other member then sent the whole backlog to most query nodes, at 90 MB/s, and answered most fills through the same saturated network.
