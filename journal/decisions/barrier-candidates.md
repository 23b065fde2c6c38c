# Taking the directory off the critical path

## Problem

With the directory's members in three sites, freshness was 640 ms at the median and 1.0 s at p99. A relay and then a view each sent a read to the leader, which confirmed
its leadership with a majority: four wide-area round trips for one fact. The promise had to stay as strong, so a lease was out (`barrier-or-lease.md`).

## Models

`test/barriermodel` searches every state of a small model of each candidate. Quorum reads and a first form of witnesses were written before their models, from an argument on paper.
The models found no fault in either, and each broken variant violates the promise.

| Candidate | States | Broken variants that the search catches |
|---|---|---|
| Overlap: the relay forwards before its barrier | 85 | Provisional frames on the standard stream; a read that started earlier |
| Quorum reads, with an election and a lost disk | 1,977,094 | Not waiting for the member's log; one member; only the highest index; an empty disk answers |
| Quorum reads, while a member is replaced | 140,845 | Counting votes of different memberships |
| Local witnesses | 11,405 | A majority of witnesses; an answer after a restart; removing a running witness; ending the mode in one step |
| Transferable barriers | 35 | Signing without a new read; accepting a replayed certificate |

The Raft model has three members, two terms and three entries, and its elections are atomic.

## What was built

**Quorum reads.** The design has the mirror collect terms and indexes, and wait for each. Letting each member wait until its own log is applied or superseded is equivalent,
and keeps Raft out of the protocol: the answer is an ordinary page, and the mirror takes the newest of the first majority. It asks all members, which needs no failure detector.
A slow member's request is not canceled, because that would close its connection.

**Local witnesses** ("Try local witnesses in place of quorum reads", 1cd1372) use the same read, with a quorum of one. Instead of a set of pending changes, the acknowledgement waits
until every member has applied the change.

**Transferable barriers** became a fallback. Certificates over frame hashes would need a new stream format, and still leave minimum revisions without a barrier. A view that
cannot reach the directory instead sends a random challenge through its relay. That is slower than a direct read, and was tested but not measured.

**Overlap** was not built. By counting, it would save quorum reads 66 to 88 ms, and witnesses nothing, for a second kind of stream in every relay and mirror.

## Measurement

16 virtual machines with 80 cores; round trips of 66, 88 and 142 ms, and 2 to 3 ms inside a site; 30,000 accounts, 8,000 commits/s of 2.5 KB, 1,500 reads/s of 5 KB. Traffic went through tunnels,
and the machines' speeds differ. First, alternating runs of 40 s on one build, with CUBIC and send buffers of 32 MiB:

| Barrier | p50, ms | p99, ms | Further runs: p99 of the farthest site's generator alone | Directory cores |
|---|---|---|---|---|
| At the leader | 627, 640 | 783, 742 | 620 | 0.24, 0.30 |
| Quorum reads | 351 | 379 | 374, 381 | 0.73 to 0.87 (in the runs below) |
| Local witnesses | 186, 183 | 296, 293 | 291 | 0.88, 0.78 |

The other generators' reports of the further runs were lost. Then on a later build, with the system's default TCP settings:

| | Quorum reads | Local witnesses (one run) |
|---|---|---|
| Three runs of 60 s, p50 | 335, 353, 361 | |
| The same, p99 | 371, 381, 397 | |
| With two key rotations per second, p50 and p99 | 357, 422 | 195, 298 |
| The leader cut off for 14 s | 396, 524 | |
| The middle site cut off for 20 s: clients, hosts and views of the other two | 462, 569 | 187, 299 |
| The same: inside that site | Until the cut ended | 29, 40 |
| A rotation's acknowledgement, median | 203 | 572 |

Rotations delay quorum reads, because a member waits for an entry that it has but does not know to be committed. If the leader fails in that moment, barriers wait for the election,
which takes 1 to 2 s with these settings. That did not happen in the one run. The three healthy runs got slower in turn, on the same processes; we did not find out why.

### A wrong guess about the tail

The first run of quorum reads had a p90 of 366 ms and a p99 of 492 ms, with spikes every few seconds. The barrier was not their cause: it took 90 ms on average for a round trip of 88.
The machines used BBR, which nearly stops a connection for 200 ms every 10 s. The longest stream was also limited by its 4 MiB send buffer for a third of the time, but larger buffers alone left
the spikes. CUBIC removed them, also with default buffers, so a stream server now selects it for its connections.

### Where 371 ms go

The slowest path is a client in the first site, with host, relay and view in the third.

| Part | ms | Source |
|---|---|---|
| Propagation: the write's way there, and the read's way back | 142 | Configured |
| Propagation: two barriers | 180 | Measured means, 90 each |
| Propagation inside the site | 3 | Two hops |
| Three fsyncs | 4 | Measured means of 1.3 at the host and 1.2 at the view; the relay's is assumed equal |
| Batching: the 10 ms between reads, twice | 10 to 20 | Calculated |
| Batching: the view's batch, without its fsync | 4 | Measured mean |
| Queueing and processing | 18 to 28 | The remainder |

So p99 is 1.14 to 1.22 times the propagation on that path, and misses the goal of 350 ms. With witnesses it is 1.05 times the client's own 284 ms, below which this measurement sees nothing.

## Choice

Quorum reads are the default: they halve the delay and give up nothing. Witnesses win on every figure of freshness, but one absent member stops all key rotations, including that of a stolen
key, and removing a member becomes unsafe unless it has stopped. Without a clock, nothing can fall back from them automatically. We removed them at first, and brought them back as `--local-witnesses`
once the figures were in, for about 200 more lines. The mode is replicated state, because members with different flags would otherwise break the promise silently.

Each mirror sends up to 100 reads per second to each member, whatever the commit rate, and a view's partitions share one mirror's reads. That is three times the earlier requests, spread over three members.

## Directory load against the commit rate and the partitions

`mumble bench` with three directory members, two hosts, one relay and one view; 2,000 accounts, 100 reads/s and no identity changes. Each row ran twice for 10 s, on one shared
32-core machine at load averages of 110 to 330. Requests are three times the successful quorum reads in the mirrors' `mumble_identity_reads_total`; the directory has no request counter.

| Commits/s | Partitions | Directory requests/s | Directory cores, all members | Reads/s from the view's gateway |
|---|---|---|---|---|
| 200 | 1 | 531, 504 | 0.30, 0.50 | 0 |
| 1,000 | 1 | 559, 558 | 0.30, 0.41 | 0 |
| 4,000 | 1 | 519, 383 | 0.27, 0.39 | 0 |
| 1,000 | 4 | 512, 332 | 0.25, 0.51 | 212, 94 |
| 1,000 | 8 | 561, 326 | 0.29, 0.51 | 488, 186 |
| 4,000 | 8 | 448, 384 | 0.26, 0.29 | 387, 210 |

The load grows with neither. Its bound here is 600 requests/s (two mirrors, three members, a read every 10 ms), which 200 commits/s nearly reach.
Further partitions read from the gateway, so that load grows instead. The differences between the two runs are probably contention for processors.

## Subscribers that stayed 100 s behind

After consecutive faults, one relay's subscribers stayed 90 to 100 s behind, and freshness p99 stayed at 1.3 s. That run was not repeated, but the runs of [deferral.md](deferral.md) showed the same
lag: at 142 ms, one connection with the default send buffer carries about the ordinary 21 MB/s, so a backlog never drains. A view then has the latency of its other relay alone, which may explain
the 1.3 s. Since relays announce late commits, that stream returns to within 0.5 s a few seconds after a 30 s outage. A host's stream has no announcements, so the limit still applies to it.

## Repeated after the changes to deferral and search

At 92ddc5f, on 16 machines with 80 cores: per site a directory member (2 cores), a host (6), a relay (4) and a view (8), and four load generators (5) in all. The runs were
consecutive, with one seed and one population, and measured 60 s each at 8,146 commits/s. None had a failure or a wrong answer. The loss of a site was not repeated.

| Run | Freshness p50, p99, maximum, ms | Mean frame, bytes |
|---|---|---|
| 1 | 346, 369, 476 | 2,489 |
| 2 | 351, 381, 443 | 2,915 |
| 3 | 351, 387, 443 | 3,125 |
| 4, with the directory's leader cut off for 14 s | 351, 471, 576 | |
