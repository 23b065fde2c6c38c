# Overload of a view and a host, at a small size

`peak.yaml` and `host-retry-storm` fill their machine, so a failure there says little about its cause. `view-overload`, `host-overload` and `cold-cache` give the node
processors of its own through `scripts/pinned-node`. The load generator and the other nodes shared 20 busy processors, and the speed of the node's own varied by about a third.
The generator's lag p99 was 3 to 18 ms. No run had a wrong answer.

## A view

"Before" is 6b28d14, and "after" has the [refusal of a lasting excess](../bugs/reads-behind-a-pool.md). The first three pairs ran at the same time, on different processors. One more pair is
left out, because other processes took those processors.

| `view-overload.yaml` | Before | After |
|---|---|---|
| Seconds from the end of a 5 s pause to normal reads, at 2,100 reads/s | 9, 8, 13 | 4, 5, 7, 6 |
| Answers per second, of 6,000 offered | About 4,000, 3,400, 3,300, from the growth of the latency | 3,200, 2,200, 2,800, 2,200 |
| The worst second's p99 of those answers, s | 7.1, 10.9, 10.9, and still rising | 1.2, 2.0, 1.1, 2.2 |
| Seconds from the end of that overload to normal reads | Over 15 in all | 1, 3, 1, 8 |
| Resident memory, GB | 1.3 to 1.4 | 1.4 to 1.7 |

The generator does not record the latency of a refusal. Refusals pass through the same pool as answers, so the third row is about theirs too. In the runs with 2,200 answers the node was
slower, and refused at its limit of two per answer throughout. **The stated 1 s is missed** there, and slightly at the start of the others. Freshness p99 in the overload was
2.8 and 4.7 s in those two, because the probes' reads are refused too. The last run's 8 s coincided with several times the usual live work.
The workload's windows first began 5 s after the pause and 2 s after the overload, which only the first run met. They were set to 8 and 5 s afterwards.

## A host whose clients retry: open

| Writes/s before and after a 5 s pause | Result |
|---|---|
| 2,500, on a quieter machine | Normal 8 s after the pause |
| 2,400, which is `host-overload.yaml` | Normal after 14 s. Of 6,800/s offered for 5 s it committed 3,800 to 4,400/s, with a p99 of up to 5.9 s, and was normal 8 s later. 7 writes failed in all. Three members took 1.5 GB. |
| 3,000, three runs | **Not normal after 30 s.** It committed about 3,000/s, with a p99 of 7 to 11 s, and about 1% failed. |

I had taken 3,000 for 70% of the capacity, from the first row's machine. It was nearer to 90%: without a pause, that host drained a burst at 3,000 to 3,900/s.

The excess waits in the clients' pools, as a view's did, and the host commits all of it with its spare capacity. After a pause the clients also spread over the followers: 58% as many
requests as commits were forwarded in one of the three runs, which costs the leader more. I did not refuse the excess as a view does. A refused write returns at once and through a
follower, and with refusals after 1 s a host never recovered ([host-fairness.md](../decisions/host-fairness.md)). What was fixed here is [the memory of connections](../bugs/connections-outside-budget.md)
and [writes of clients that have left](../bugs/reads-of-disconnected-clients.md). [writes-behind-a-pool.md](../bugs/writes-behind-a-pool.md) has the rest.
