# Failover without a tail

## Problem

New writes succeeded 0.6 s after a leader was paused, and 1.5 s after its disk blocked. Those in flight waited for timeouts of their own, and no
workload showed it: `failover.yaml` only kills, and reports percentiles. [leader-faults.yaml](../../workloads/leader-faults.yaml) now bounds the maximum.

To block the disk of a real process, I considered a hook in the node, `fsfreeze` and `ptrace`. The first changes the product, the second needs root and a file system for each node,
and the third slows every system call. A seccomp filter on the thread that starts the node passes only `fsync` and `fdatasync` to the benchmark.

## Causes and changes

| Wait | Cause | Change |
|---|---|---|
| 2 s after the election | A follower gave a former leader 2 s to answer forwarded requests, which is right after a handover. | If the leader was lost by its silence, they end when its successor is known. |
| 5 s after the handover | A leader with a blocked disk cannot apply what the others have committed, so its proposals waited for the leader timeout. So did each read at that member. | A member is stalled once a majority has committed what it has failed to sync for a second. It hands over, ends its proposals, and refuses reads. |
| Until the disk returned | Two gauges read the logs' sizes under the group's mutex. One scrape during a stall stopped Raft on that member. | They take no mutex. Found by a comment in a test. |
| 5 s for a sign-up | Only reads and writes with a request ID watched their member's health. | A directory operation has such an ID. |
| 1.5 s in every client | The health check began after 0.5 s and took 1 s. | It begins after 0.3 s. For a leader it ends when another member names a successor. |
| 40 to 120 ms after a kill | The first voter campaigned at its next tick, and the second two ticks later, also if it had just rejected the first. | The first campaigns at once, a rejection advances the next, and a pre-vote that came too early is kept. |
| Up to 800 ms after a pause | Raft's timeout is random, from 10 to 20 ticks. | The ordered campaign also starts after 14 silent ticks. |

## Rejected

- **Repeating a forwarded write on the new leader.** With a request ID that is safe, and would spare a client the 502. But the answer is then that of a repetition, with
  a later head, to a client that sent one request, and a refusal of the second attempt would hide the first. The client's own retry costs one round trip.
- **Suspecting the leader after 10 ticks.** It saves at most 160 ms, and makes every hiccup of 400 ms an election. Raft's random timeout lets most of those pass.
- **Ending requests as soon as the leader is suspected.** A false alarm would then fail writes that succeed a moment later.
- **Shorter timeouts in the load generator.** They would improve the figure for a pause without changing the product. Its clients leave a silent member after 850 ms, which now decides that figure.

## Measurements

The slowest write at a host, or read at a view, in ms. `leader-faults.yaml` was scaled to 1,500 commits/s, 1,000 reads/s and 2,000 accounts, on 8 cores of a busy machine.
It has not run at full size. Each fault occurs once in a run.

| Leader | Fault | Before, 2 runs | With the changes above, 3 runs | With the three below, repeated faults on shared cores |
|---|---|---|---|---|
| Host | Kill | 210, 103 | 63, 60, 65 | |
| Host | Pause | 2,703, 2,488 | 922, 2,458, 881 | 998, 1,208, 922 |
| Host | Disk | 7,700, 7,578 | 1,249, 2,120, 1,198 | 1,485, 1,843, 1,597 |
| Directory | Kill | 54, 35 | 132, 23, 36 | |
| Directory | Pause | 845, 860 | 94, 242, 95 | |
| Directory | Disk | 1,111, 840 | 983, 850, 840 | |
| Indexer | Kill | 45, 33 | 32, 17, 12 | |
| Indexer | Pause | 458, 660 | 397, 33, 204 | |
| Indexer | Disk | 1 read failed in each | 876, then 207 and 202 reads failed | 794 to 968; in 2 of 6, one read got `NotYet` |

The first run met every limit, and I took that for the result. The later ones showed three more causes. The first two are inferred from the times, and were not traced.

- An election can end less than 416 ms after the last message, which was my test for silence. Those requests still waited 2 s. The test is now 250 ms.
- Requests that a blocked leader had delayed made a follower's window refuse writes for its successor, after a second. Each leader now has its own.
- A query node's feed stayed at the stalled member for the whole fault. Why its idle check missed that, and only in these runs, is not known. A stalled member now ends its feeds.

A read with a minimum revision can still time out while an indexer's disk blocks, because freshness then reaches 1.1 to 1.7 s.
