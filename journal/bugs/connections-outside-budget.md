# Only the limit of open files bounded the memory of connections

**Found by** `BenchmarkOverload`: 16,000 retrying connections took a host from 0.4 to 1.6 GiB ([host-fairness.md](../decisions/host-fairness.md)).

**Cause.** A connection whose request waits takes about 70 KiB, in net/http's buffers, stacks and garbage. A node accepted up to three quarters of its limit of
open files, which says nothing about memory: 3.3 GiB with the limit in `deploy/`, and 53 GiB with a limit of a million.

**Fix.** A node accepts one connection per 64 KiB of `--buffer-bytes`. Hosts and the directory get that flag. A lower limit would let idle connections exclude
everyone for their timeout of two minutes, so a node that is nearly full closes those that have had no request for a second and have no unread input.

**Faults of that fix.** An independent, model-run test of b510b0a found three, each at the lower limit:

| Symptom | Fix |
|---|---|
| Idle connections made a host refuse proxied reads for 3 s, because both that and the scan began at 15/16. | The scan begins at 3/4. |
| 4,200 requests without their bodies kept every new client from a relay. | Above half of the limit, a request that waits for its body counts as idle, unless 1 KiB arrives per scan. |
| Clients that each waited 5 s for a leader filled the kernel's queue, so a restarted member could not connect. | A nearly full member without a leader refuses at once. |

**Rejected.** Charging connections to `Node.Memory`. Idle clients would then shrink the share of ingestion, and a backlog would keep a Raft peer from connecting.

**Cost.** A node with more than 16,384 busy connections needs a larger flag. Clients that keep sending 1 KiB/s can fill that limit with fewer connections than the former one.
A request that is sent while its idle connection is being closed fails without effect.

**Tests.** `TestBufferBytesLimitAcceptedConnections` and `TestIdleConnectionsOfAFullNodeMakeRoom`. They replace an expected failure that required the rejected design.
`TestStalledConnectionsAreClosedBeforeTheNodeIsFull` and `TestFullMemberDoesNotWaitForALeader` cover the three faults.
