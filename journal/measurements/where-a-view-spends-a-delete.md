# Where a view spends a delete

A shared AMD EPYC VM with a load average of 70 to 150 on 32 processors, and data on tmpfs. Single runs differed by 20% there, so **the versions ran at the same time**, as views of one network on the same 7 or 8 processors.
Each received 25,000 random deletes/s beside 200 commits/s and 400 reads/s. That baseline is subtracted. The parts are from `perf`, and the totals from the kernel's counters. No run had a wrong answer.
[The decision](../decisions/view-delete-cost.md) has each change.

## Parts

The large store has the population of `workloads/purge-large-store.yaml`, and the small one that of `purge-and-catch-up-half.yaml`. Each cell has two views of one run.

| µs per delete | Large: 2ed7ce04 | Large: 6812c826 | Small: 2ed7ce04 | Small: 6812c826 | Floor, estimated |
|---|---|---|---|---|---|
| Fetching and checking the proof | 10.2, 10.3 | 9.8, 9.9 | 3.7, 4.0 | 4.1, 4.2 | 4, for the hashes and one copy |
| Reading the record | 8.2, 8.5 | 7.6, 8.1 | 3.3, 4.4 | 3.5, 4.0 | 1, from a scan |
| Parsing it | 6.4, 6.2 | 3.3, 3.3 | 5.3, 5.3 | 3.1, 2.9 | 1.5 |
| Writers and the feed | 2.5, 2.4 | 1.8, 1.8 | 2.4, 2.0 | 1.7, 1.8 | 1 |
| Insertion | 5.8, 5.9 | 3.2, 3.1 | 5.4, 5.4 | 2.7, 2.6 | 1 |
| Search | 2.6, 2.8 | 2.5, 2.7 | 1.9, 2.3 | 1.5, 1.8 | 1 |
| Query cache, fills, garbage collection | 3.3, 3.5 | 3.0, 3.0 | 2.4, 2.5 | 3.0, 2.6 | 1 |
| **These together** | 39.0, 39.6 | 31.2, 31.9 | 24.4, 25.9 | 19.6, 19.9 | |
| Flushes and compactions | 16.7, 17.0 | 10.6, 9.7 | 2.8, about 8 | 3.6, 3.5 | 4, to rewrite each row once |
| **The whole process** | **60.5, 60.9** | **46.2, 45.7** | **31.9, about 38** | **27.4, 28.1** | 15 |
| Bytes written | 874, 836 | 520, 512 | 258, about 590 | 249, 255 | |

The second small view of 2ed7ce04 compacted just after the window, and that is added to its figures. One new view compacted for 3.7 µs per delete after the flush of its shutdown, which is not counted.

## All runs

| The whole process, µs | 2ed7ce04 | f04093a9 | New | Change |
|---|---|---|---|---|
| Large, at fd86d90c | 50.2 | | 38.5 | -23% |
| Large, at bf45fd69; the sum of the parts only | 57.1 | 56.6 | 47.2 | **-17%** |
| Large, above | 60.5, 60.9 | | 46.2, 45.7 | -24%, -25% |
| Small, at bf45fd69 | 40.5 | 42.0 | 27.2 | -33% |
| Small, above | 31.9, about 38 | | 27.4, 28.1 | **-14%**, about -26% |

f04093a9 is no slower than 2ed7ce04. The spread is whether a compaction falls into the window: a small purge causes none or one, and each also rewrites what the loading left.
Without flushes and compactions, a delete costs 20% less in the large store and 22% less in the small one. **So the target of a quarter is reached only in some runs, and 22 µs in a large store is missed.**
What stands in the way is Pebble's point read and its compactions, 18 µs, and the proof, 10 µs, of which about a third is SHA-256.

An ordinary commit is hardly cheaper. At 3,000 commits/s, applying, insertion, flushes and compactions took 47.6 and 42.1 µs in 2ed7ce04, and 39.4 and 39.6 now. Its feed and cache took 18 to 19 µs in both.

## A purge of 50,000 deletes a second

| Run | Processors of the view, before and during | Deletes p50, p99, ms | Read p99 before and during, ms |
|---|---|---|---|
| `purge-large-store.yaml`, 4 processors, f04093a9 | 1.0, 2.3 | 7,004, **15,974** | 7, 20 |
| The same at 6e9cba66, twice, with only the first changes | 1.1, 1.8; 1.2, 2.1 | 19,907, **31,621**; 12,042, **24,576** | 6, 21; 7, 17 |
| The same at 6812c826. It passes. | 0.9, 2.5 | 51, 596 | 7, 15 |
| The same with 6 processors, which leaves too few to the hosts: their answers took 3.5 s | 2.1, 2.8 | 83, **3,441** | 6, 12 |
| `many-machines/overload.yaml` at 9685a5a7, the two views of one process on 8 slower processors | 2.6, 4.7; 3.6, 5.0 | 937, 1,669; 1,321, **3,113** | 44, 58 for all views |

In the first three runs the bulk workers waited for the scheduler's credit although the view used only half of its processors, because other work left the machine no idle time. The later runs had such neighbors too, in an amount that was not measured.
So these single runs show what a view needs, and not the gain of a change. The first of those at 6e9cba66 was built just before that commit, and the second had huge pages.
The same caution applies to the 33 machines: those views were 40 to 52% idle before the purge, against 26% in the run that took 16 to 27 s. During it the slower one was 20% idle, computed for 54% of the time, and spent 25% in the kernel and the network.
