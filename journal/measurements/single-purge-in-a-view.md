# Single deletes in a view of one process

From the second run of `overload.yaml` on 33 machines, before [these changes](../decisions/single-purge-in-a-view.md). Each view has 8 processors, and also applies 8,000 other commits/s and answers its share of the reads.

| | Faster view | Slower view |
|---|---|---|
| Purge p50; p90; p99, s | 3.0; 6.1; 13.1 | 21.6; 27.2; 30.6 |
| Deletes applied per second | 38,000, then at least 48,000 | 20,000 to 25,000 |
| Idle processors just before; during it | 44%; 15% | 31%; 14% |
| Background turns: running; waiting, s/s | 1.2; 4.7 | 1.2; 4.6 to 6.3 |
| Age of the oldest deferred commit after 14 s | 10.2 s | 12.8 s |

| The slower view's backlog workers, from 8 s of profile | µs per delete |
|---|---|
| Reading the records | 9 |
| Proofs | 9 |
| Unpacking the records and extracting their entries | 5 |
| Reading the account | 3 |
| Signatures | 1 |
| All | 29, and 4 for scanning trees |

**The last deletes** of the faster view waited for their account's turn. All were applied within 5 s of the purge's end.

**What stands in the way** in the slower view is processors. Its 22,000 deletes/s took 17 points of idle time, or about 60 µs each with compaction and the network. Ten seconds need 35,000/s, or 27 of the 31 idle points.
The scheduler limits background work below 20% idle, so that reads stay timely, and their p99 was already 83 ms in that window. I estimate that the changes save a tenth to a fifth of the cost, so **that view probably still misses 10 s.**
It needs about two more processors, or a delete that costs half as much.

## On one machine

A view on two processors, with 2,000 commits/s, 6,000 reads/s, and 15,000 single deletes/s from 400 accounts for 12 s. The machine's load average was 260 to 440, and **these runs show no difference beyond that noise.** No read failed.

| Version, in the order of time | Purge p99, s | Read p99 in the purge; before it, ms |
|---|---|---|
| New | 2.4 | 56; 32 |
| Old | 3.2 | 31; 22 |
| New | 6.0 | 43; 10 |
| Old | 5.6 | 54; 9 |

With four processors, 25,000 deletes/s, 4,000 commits/s and 16,500 reads/s, the view got about 2.4 processors and the load generator was late, so reads queued for seconds in both versions.
The spread within a version exceeds the difference between them. **Reads failed in two of five new runs and barely in the old ones**; I attribute that to the machine, but have not proved it.

| Version, in the order of time | Purge p99, s | Read p50 in the purge, ms | Failed reads |
|---|---|---|---|
| Old | 8.6 | 33 | 0 |
| New, on other processors, as the load average rose to 440 | 14.3 | 2,703 | 41,046 |
| New | 12.3 | 2,519 | 36,528 |
| Old | 13.6 | 301 | 19 |
| New | 11.8 | 1,121 | 0 |
| Old | 8.1 | 63 | 0 |
| Old | 11.1 | 1,137 | 0 |
| New | 10.5 | 515 | 0 |
| New | 2.4 | 15 | 0 |
