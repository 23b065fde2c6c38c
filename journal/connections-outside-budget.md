# Only the limit of open files bounded the memory of connections

**Found by** `BenchmarkOverload`: 16,000 retrying connections took a host from 0.4 to 1.6 GiB ([host-fairness.md](host-fairness.md)).

**Cause.** A connection whose request waits takes about 70 KiB, in net/http's buffers, stacks and garbage. A node accepted up to three quarters of its limit of
open files, which says nothing about memory: 3.3 GiB with the limit in `deploy/`, and 53 GiB with a limit of a million.

**Fix.** A node accepts one connection per 64 KiB of `--buffer-bytes`. Hosts and the directory get that flag. A lower limit would let idle connections exclude
everyone for their timeout of two minutes, so a node that is nearly full closes those that have had no request for a second and have no unread input.

**Rejected.** Charging connections to `Node.Memory`. Idle clients would then shrink the share of ingestion, and a backlog would keep a Raft peer from connecting.

**Cost.** A node with more than 16,384 busy connections needs a larger flag. Clients that send a body slowly can fill that limit with fewer connections than the former one.
A request that is sent while its idle connection is being closed fails without effect.

**Tests.** `TestBufferBytesLimitAcceptedConnections` and `TestIdleConnectionsOfAFullNodeMakeRoom`. They replace an expected failure that required the rejected design.
