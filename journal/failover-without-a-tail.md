# Failover without a tail

## Problem

New writes succeeded 0.6 s after a leader was paused, and 1.5 s after its disk blocked. Those in flight waited for timeouts of their own, and no
workload showed it: `failover.yaml` only kills, and reports percentiles. [leader-faults.yaml](../workloads/leader-faults.yaml) now bounds the maximum.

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

