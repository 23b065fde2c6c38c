# Reads waited for seconds in a client's connection pool

**Found by** a run of `peak.yaml`. After a stall of 2 s, reads took 4 to 8 s until the run ended, although a view promises to refuse after 1 s.
On one processor, a burst of twice the capacity for 12 s gave latencies of 7 s, which lasted over 13 s beyond it. The view refused 23 reads.

**Cause.** A pool of N connections puts at most N reads into the scheduler's queue. The load generator has 1,024, which a node answers in 50 to 200 ms, so none timed out
there. The excess waited in the pool. The node had no way to end that backlog but to answer all of it, with whatever capacity was spare.

**Fix.** The queue has an excess while over 128 reads wait and the oldest is 10 ms old. After 2 s of that, unless the queue is shrinking, such reads are refused
at each tick, so the pool advances at the rate of refusals. Only tenants with at least the mean number of waiting reads are refused. Time without an excess counts back, so refusals end with the overload.

**Failed attempts.** Without the test for a shrinking queue, the backlog of a short stall at 90% of the capacity was refused, which
`TestBacklogOfAStallIsServedButOverloadIsRefused` forbids. be446a1 had no limit on refusals, because the guaranteed share of reads seemed to keep the goodput. But that share is granted per tick, and
ticks are late when other processes take the processor. Such a view refused eight reads per answer, and answered a quarter to a half as many as before. There are now at most two early refusals per turn.

**Cost.** A refusal takes about 38 µs, mostly in system calls, against 105 µs for a small compressed page. A node that refuses such reads as fast as it can keeps 60 to 75% of its goodput, where
it kept all of it at a latency of seconds. Reads that were answered late after a pause are now refused. A closed-loop client with over 128 connections that saturates a node gets refusals too.

[small-overload-runs.md](../measurements/small-overload-runs.md) has the measurements. A full-size run of `peak.yaml` at about b510b0a had no lasting collapse, but failed with 4,524 reads (0.07%) refused in one
burst, at the limit of fills. Some of those might have been answered within 1 s: the node cannot see how long a pool's queue is.

**Open.** The node cannot tell a pool from a closed-loop client, so smaller pools are left alone
(`TestKnownIssueReadsBehindASmallConnectionPoolAreNotRefused`). Answers and refusals of small pages together reach about 1.5 times the capacity, and the rest still waits in the pool.

Thresholds of 64 and 16 reads were tried, in virtual time. Each made a pool of 128 meet that test's limit. But 100 closed-loop clients, which need about 100 ms per answer, then had 60% of their
reads refused, and `TestSheddingSparesOtherTenantsAndEndsWithTheOverload` failed. A full pool and such clients both send a read as soon as a response arrives, so no rule refuses only the former.

**Tests.** `TestExcessBehindAConnectionPoolIsRefused`, `TestClientsThatRetryAtOnceGetFewRefusalsPerAnswer` and `TestSheddingSparesOtherTenantsAndEndsWithTheOverload`.

The shedder and the small pool were later replaced: see [admission-without-a-queue.md](../decisions/admission-without-a-queue.md).
