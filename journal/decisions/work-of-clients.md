# What a client causes is budgeted, takes turns, and ends when it leaves

**Problem.** Independent, model-run tests found one client exhausting a node or starving the others through [bodies](../bugs/proxied-bodies-exhaust-host-memory.md),
[export slots](../bugs/stalled-requests-block-exports.md), [replays](../bugs/replays-bypass-the-scheduler.md) and [blobs](../bugs/deleted-records-slow-their-blob.md). Each had a limit of its own, or none.

**Decision.** Two mechanisms serve every role.

- `clientlimit.Pool` divides what requests hold. It is the pool of a host's concurrent requests, now with amounts. A client gets no more than remains free, and one that holds nothing preempts
  the newest request of the largest holder. The router applies one to all large bodies, so a new route needs no code for that.
- `scheduler.Turns` schedules the steps of a stream. It holds no turn during a write, and fails once the context has ended. A context carries the client through a view's layers, and a parameter carries it to the indexer.

The options below were rejected by reasoning, without a measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Budget of bodies | A pool of half of `--buffer-bytes` | A share of `Node.Memory`. It cannot preempt, so about 20 addresses would exclude everyone's large requests, including fills. |
| Time of the reservation | After the body has arrived | Before. A `Content-Length` alone would reserve memory, and stalled clients would fill the pool. |
| What is a replay | Events from before the subscription | Any subscriber that is behind. A view that falls behind a saturated relay would get the background's share, and never catch up. A replay has a fixed end, and writers bound the rest. |
| Class of other backlogs, of `getFrames` and of repairs | `Delivery`, which is `Fill`, which hosts and relays do not use otherwise | `Live`, where delivery would be one tenant among hundreds of hosts |
| Class of a relay's or mirror's replays | `Delivery`, as a tenant of their own | `Bulk`, the first choice, which [a measurement refuted](../bugs/replays-starve-on-a-saturated-relay.md) |
| Tenant | One for all subscribers, divided by client | One for each client, so that 64 addresses would get 64 shares |
| Subscribers that have caught up | No turn | A turn for each batch, which adds the scheduler's mutex to every commit and subscriber |
| Rate limit for replays | None | It would slow a replay on an idle node. |

**Cost.** Three alternating runs on three processors of a loaded machine show no difference beyond their spread.

| Benchmark, µs | Before | After |
|---|---|---|
| `BenchmarkProxiedRead` | 46, 41, 40 | 39, 46, 40 |
| `repo.getRecord` of `BenchmarkEndpoints` | 68, 85, 100 | 71, 85, 96 |
| `repo.describeRepo` | 397, 359, 340 | 382, 318, 458 |

No workload was run for this change, so the delivery of a saturated relay is not measured.
