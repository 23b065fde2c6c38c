# Fills of many query nodes

The changes are [the limit of calls](../decisions/calls-in-flight.md), [the filters of lists](../decisions/list-filters-in-query-nodes.md) and [early refusals](../bugs/refused-reads-take-the-partitions-time.md).
The small runs had 12 processors of a shared AMD EPYC VM at high priority, and data in memory. Each figure is one run, and no run had a wrong answer. The processors were scarce, so most versions ran fewer than three times, and not always alternately.

## Each change's gain

8 partitions share 2 processors, and cold query nodes get 4,700 reads/s (`synthetic/query-nodes-collapse-heavy.yaml`). Latencies are those of the first 10 s.

| Version, each with those above | 14 nodes: failed | p50; p99, ms | Partitions' cores | 30 nodes: failed | p50; p99, ms | Partitions' cores |
|---|---|---|---|---|---|---|
| 2ed7ce04 | 14,669 of 107,928 | 6; never | 1.95 | 73,630 of 85,927 | never; never | 1.98 |
| A limit of 8 calls; refused calls are repeated | 0 | 114; 1,372 | 1.88 | 0 | 49; 643 | 1.93 |
| Filters, and merged batches of the feed | 0 | 1.9; 20 | 1.53 | 0, 0 | 4.0; 1,111 and 3.5; 591 | 1.82, 1.80 |
| Down to 2 calls while a partition queues | | | | 0 | 2.9; 105 | 1.79 |
| Merged bulk calls | | | | 0 | 2.4; 55 | 1.80 |
| Early refusals, and the first changes to the partitions | | | | 0 | 2.6; 60 | 1.66 |

`query-nodes-collapse.yaml` itself has 2,950 reads/s. **2ed7ce04 did not fail it on this day's machine**, although it had failed 77 to 84% of the reads in the study, which is why the heavier file exists.

| Query nodes | Version | Failed | p99 in the first 10 s, ms | Partitions' µs per read |
|---|---|---|---|---|
| 14 | 2ed7ce04 | 0 | 40 | 635 |
| 14 | The last two versions above, the first of them twice | 0, 0, 0 | 17, 15, 12 | 481, 471, 462 |
| 30 | 2ed7ce04 | 0 | 111 | 620 |
| 30 | The last two versions above | 0, 0 | 25, 36 | 551, 523 |

One node on 20 partitions, with 60,000 accounts, 5,000 commits/s and 3,400 reads/s:

| Between the node and the partitions, per second | 2ed7ce04 | Up to merged bulk calls |
|---|---|---|
| Calls | 8,450 | 3,080 |
| Partitions asked for each cell | 12, by the new version's counters | 1.8 |
| Packets on all connections to the partitions | 24,600 | 13,800 |
| MB to them; from them | 3.5; 4.3 | 0.9; 4.1 |
| The node's cores; the partitions' | 1.12; 4.53 | 0.96; 3.84 |

At the peak of `target-small.yaml`, read p99 was 63 and 122 ms, against 270 for 2ed7ce04 and 151 for f04093a9. All miss its 50 ms. One run of the third row refused 1,962 of 152,695 reads for lack of processors; I did not find out why.

## On 74 machines

`synthetic/target-30-query-nodes.yaml`, with only the first two changes. **It answered 54,000 reads/s at the peak, and 71% failed.** No answer was wrong.

| From 60 to 100 s | Count | Computing, % | Kernel | Network | Stolen | Idle | The tunnel's thread, cores |
|---|---|---|---|---|---|---|---|
| Query nodes | 30 | 30 | 17 | 10 | 2 | 42 | 0.51 |
| Partitions | 20 | 53 | 13 | 10 | 3 | 20 | 0.38 |

- **The query nodes waited for the partitions.** A call took 98 ms, nearly all of it in a partition's queue. Each partition answered 98,000 to 133,000 queries a second, of which 18,000 to 62,000 read its store. The slowest bounds every read that needs all of them.
- **The filters worked.** One node skipped 191,000 partitions a second, and asked 72,000. By my estimate over half of those were for counts of followers, which most partitions have for any account.
- **Most of that work was wasted.** Nine partitions counted as stragglers. The node loaded 20,000 cells a second, and failed 12,000 more after it had asked the other partitions for them, to answer 1,800 reads.
  My wrong guess was that refusals by the partitions and the factor of 20 were the whole collapse. The node's own refusals repeated it. Early refusals, and fewer batches of the feeds, followed from this run.

**The limit.** Half of the profiles, threads and lists that this workload reads are of accounts that a node has never seen, so a read needs about 4 cells however warm the cache is (from the run with 14 nodes). 250,000 reads/s then need a million cells a second,
with an estimated 2.2 million reads of the stores. The 20 partitions had about 66 cores for that, which allows 30 µs for each, and took about 70 with everything else that they do. So I expected that the query nodes' side could not reach 200,000 alone.

The second run had all of these changes, cheaper fills in the partitions, and 8 cores for each partition instead of 6. **It answered 246,000 reads/s at the peak, and none failed there.** The run does not separate those three causes.
Read p99 was 104 ms, against a threshold of 50, with the query nodes 39% idle and the partitions 52%.
