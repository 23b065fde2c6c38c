# The main job, timed alternately with the previous release

An otherwise idle AMD EPYC VM with 32 cores, with 68e91c97 and the new code in turn. Each runs its own load generator. No run had a wrong answer or a failed write.

## `peak-short.yaml`

The new code is 902ebf8e. 100,000 accounts and 8,118 commits/s; frames average 2.7 KB, and responses 20 KB.

| | 68e91c97 | New |
|---|---|---|
| Runs that pass | 0 of 3 | 3 of 3 |
| Freshness p50, ms | 433, 84, 119 | 25, 23, 23 |
| Freshness p99, ms | 5,571, 829, 794 | 81, 71, 69 |
| Write p99, ms | 1,254, 204, 187 | 28, 24, 24 |
| Read p99, ms | failed, failed, 666 | 16, 13, 14 |
| Failed reads, % | 10.6, 1.1, 0.7 | 0 |
| A host's CPU time per commit, µs | 996, 1,011, 1,013 | 817, 809, 807 |
| A relay's | 142, 139, 138 | **153, 151, 150** |
| A view's, with its reads | 357, 361, 360 | 341, 342, 340 |

The first old run lost 517 s of processor time to the VM's host, so it is not typical. In all three the generator was over 10 ms late.

**A relay still costs 8% more than in the previous release,** although it was cheaper in the reduced workload that was used to tune it. It was 24% more in
[the earlier comparison](redesigned-paths-at-full-size.md). Against that comparison, which ran on another VM, a host's commit rose from 762 to 809 µs and the median freshness from 18 to 23 ms.
[The second fsync](../decisions/one-fsync-with-two-copies.md) is the likely cause: a small run had put it at 3.5% and 4 ms.

## `active-readers.yaml`

The new code is f7bf1427. The view has five processors, and everything else the other 27. 46,715 accounts and 8,050 commits/s; frames average 3.7 KB, and compressed responses 10 KB.

| | 68e91c97 | New |
|---|---|---|
| Runs that pass | 0 of 3 | **2 of 3** |
| Freshness p50, ms | 1,070, 328, 29 | 10, 10, 10 |
| Freshness p99, ms | failed, failed, 1,874 | 31, **635**, 20 |
| Write p99, ms | 19, 108, 14 | 19, **463**, 10 |
| Read p99, ms | failed | 7, 8, 7 |
| Failed reads, % | 39, 38, 2.7 | 0 |

The second new run exceeds the threshold of 250 ms. Its writes stalled while its reads and its generator did not, as in the [stalls of the disk](tail-of-freshness-at-peak.md) of other runs. That cause was not confirmed.

## The split of `replication.Group`

`replicated-host.yaml`, with 20,000 commits/s on one host of three members, before the split (02ffca67) and after it (48b63b0e). The split costs nothing measurable.

| | Before | After |
|---|---|---|
| The host's CPU time per commit, µs | 572, 524, 519 | 522, 526, 520 |
| Write p50, ms | 14.4, 8.2, 8.9 | 8.9, 8.3, 13.7 |
| Write p99, ms | 92, 30, 45 | 42, 33, 51 |
