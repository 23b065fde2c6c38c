# Archived commits at peak

With [one batch for each segment](../decisions/one-batch-for-each-segment.md), a host of `peak-short.yaml` takes 834 to 847 µs of CPU time per commit, so the limit of 850 is narrowly met.
**Freshness p99 is 161 to 291 ms, and misses its limit of 120.** No run had a wrong answer or a failed request.

## Method

Two otherwise idle AMD EPYC VMs with 32 cores and one virtual disk, ext4 without a journal. On each, the commits alternate, both with `--archive-commits sync` and with their own load generators.
100,000 accounts, frames of 2,700 bytes and responses of 20,300. Times are in ms. **Only the last run passes:** in the others the load generator was over 10 ms late at p99, so their freshness counts as not measured.

| VM | Commit | Freshness p50, p90, p99 | Write p50, p99 | Generator lag p99 | Host, µs per commit | Disk writes/s | VM waited for its host, s |
|---|---|---|---|---|---|---|---|
| 1 | 2ed7ce04 | 61, 143, 356 | 31, 168 | 15.3 | 965 | 40,000 | 66 |
| 1 | 9685a5a7 | 40, 94, 300 | 20, 246 | 10.9 | 882 | 32,700 | 69 |
| 1 | 2ed7ce04 | 53, 108, 207 | 29, 143 | 14.2 | 992 | 40,800 | 73 |
| 1 | 9685a5a7 | 51, 134, 361 | 24, 218 | 17.8 | 895 | 32,900 | 208 |
| 1 | 2ed7ce04 | 52, 116, 204 | 28, 124 | 13.0 | 1,003 | 42,500 | 127 |
| 1 | 9685a5a7 | 49, 104, 251 | 22, 139 | 18.1 | 901 | 33,900 | 69 |
| 2 | 2ed7ce04 | 55, 154, 330 | 29, 195 | 15.4 | 951 | 41,300 | 222 |
| 2 | Final | 43, 87, 291 | 21, 229 | 10.9 | 847 | 31,200 | 139 |
| 2 | 2ed7ce04 | 52, 128, 323 | 29, 297 | 14.3 | 960 | 40,600 | 141 |
| 2 | Final | 45, 89, 268 | 22, 174 | 12.5 | 844 | 30,400 | 85 |
| 2 | 2ed7ce04 | 85, 188, 301 | 39, 265 | 21.3 | 962 | 35,800 | 159 |
| 2 | Final | 34, 62, 161 | 18, 119 | 7.2 | 834 | 31,100 | 78 |

9685a5a7 lacks the interval that follows the load. "Final" has it, and also the cheaper requests of 1c5fecdf and other roles' changes, so these runs do not separate their gains.
Relative to 2ed7ce04 on the same VM, a host's CPU time fell by 10% and then by 12%.

## Where the time goes

The limits are estimates for an idle machine: 0.5 ms for each of a host's fsyncs, 1.2 for a segment, and 2 from there to a view.

| Phase, in the final runs | Median | Slowest 1% | Limit | Waits for |
|---|---|---|---|---|
| To the acknowledgement | 18 to 22 | 119 to 229 | 2.5 | Half of a segment's interval, 10 to 12 ms in a small host; then 14 operations of the disk in sequence, each with a wake-up |
| To the slowest of four views | 34 to 45 | 161 to 291 | 3 | The same up to the batch; then the relay, a barrier at intervals of up to 10 ms, the view's fsync, and the probe's read |

The machine spends 17.6 cores in user code and 6.6 in the kernel, and 6.5 are idle or wait for the disk. It writes 345 MB/s.

| A host's CPU time in `peak-quarter.yaml`, by `perf record -g` | f04093a9 | With held commits |
|---|---|---|
| The Raft log's writes and two fsyncs | 22% | 12% |
| The archive | 18% | 24% |
| The runtime's scheduler and monitor | 15% | 16% |
| Applying | 7% | 6% |
| Three subscribers | 7% | 4% |
| Building and signing | 6% | 7% |
| HTTP, authentication, the collector and the rest | 25% | 31% |

## What stands in the way

- **Stalls of the disk.** In the worst second of the first final run, a write of the disk took 4.9 ms instead of 0.5, at fewer bytes and with 9.6 idle cores. Each final run has such seconds, with 1.6 to 4.9 ms.
  One is 1.7% of the probes, so it sets the p99. [Earlier runs](tail-of-freshness-at-peak.md) had them with `async` too.
- **Bursts of CPU time.** The other slow seconds have a fast disk, and either 19 to 20 cores in user code, or up to 3.8 cores that the VM's host withheld. Their source was not traced. Reads and the load generator are late in these runs too.
- **Most seconds are within the limit.** In the passing run, 54 of the 60 have a p99 under 120 ms.

Within the host, the largest remaining cost is a file for each segment. Appending would take a third of its time, and needs a new format of the archive.
