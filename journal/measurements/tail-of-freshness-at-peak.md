# What makes the tail of freshness at peak

The target is five passes of `peak.yaml` with a freshness p99 under 60 ms. **It is missed.** This entry has the runs, what the slowest probes waited for, and the settings that were tried. None of them was kept.

## The workload itself

An otherwise idle VM with 32 AMD EPYC processors and one virtual disk, at 86afb52b. The VM's host has other tenants: *lost* is the time for which the processors waited for it. Times are in ms. No answer was wrong, and no request failed.

| Run | Result | Freshness p50, p99 | Write p50, p99 | Read p99 | Generator's lag p99 | Host, µs per commit | Lost, s |
|---|---|---|---|---|---|---|---|
| 1 | **Failed**, for the generator's lag | 56, 522 | 11, 206 | 150 | 35 | 841 | 74 |
| 2 | Passed its thresholds | 23, 128 | 5.8, 58 | 14 | 5.5 | 811 | 83 |

Run 1 was slow from its first second, and its cause was not found. In run 2, 30 of the 300 seconds had a freshness p99 over 100 ms, and in 20 of those the write p99 was over 50 ms too.
On the same VM, with pinned hosts, `host-overload` passed in one run and `host-pool-overload` in two.

## Method of the traces

A temporary build logged each probe with its phases, and in every node each fsync, apply, barrier, fill, compaction and late timer of over 12 ms, beside the collector's trace. A probe *overlaps* such an event if the event was in its host
before the acknowledgement, or in its last view afterwards. The table compares the slowest 2% of the probes with all of them.

The runs are `peak.yaml` with 60 or 70 s of measurement, on two VMs. The first run of each loaded the population; the others restarted that network and had a warm-up of 35 s. **Each setting ran once**, and the first VM's traces lack the hosts.

| VM | Setting | Freshness p50, p90, p99 | Write p99 | A view's slow fsync: % of the slowest, of all | Its collection: the same | p99 without disk stalls |
|---|---|---|---|---|---|---|
| 1 | Defaults, after loading | 24, 40, 113 | 26 | 28, 1 | 43, 1 | |
| 1 | Defaults | 23, 45, 120 | 56 | 72, 5 | | |
| 1 | Defaults | 20, 30, 54 | 22 | 10, 0 | 23, 0 | |
| 1 | Hosts with 6 processors instead of 2 | 25, 43, 212 | 71 | 86, 5 | 33, 2 | |
| 1 | Twice the processors or more for every node; `GOGC=400` except in views | 28, 64, 233 | 74 | 78, 6 | | |
| 1 | Hosts with 4 processors and `GOGC=400`; views at nice 5 | 27, 54, 126 | 21 | 50, 8 | 29, 2 | |
| 2 | A: a view compacts at most 24 MiB/s unless it is behind, and frees 32 MiB/s | 25, 38, 83 | 34 | 28, 2 | 22, 1 | 73 |
| 2 | B: A, and a view's heap grows by 3 GiB instead of 1; hosts at nice 6 | 24, 42, 145 | 77 | 49, 1 | At most 5 | 72 |
| 2 | A and that heap; hosts on 10 processors, relays and views on the other 22 | 24, 38, 183 | 62 | 82, 2 | At most 5 | 56 |
| 2 | A and that heap; views with 7 processors instead of 12, relays with 3 instead of 4 | 25, 52, 141 | 65 | 98, 8 | At most 8 | 70 |

The last column omits the probes within 300 ms of an fsync of 30 ms in the largest host: 6 to 15% of them. The second VM's first two runs lost 1,654 and 475 s, and had a p99 of 364 and 366 ms.
One of them had the defaults, so **that VM has no usable baseline**.

## Findings

- **Stalls of the disk set the p99 in most runs.** For one or two seconds, fsyncs take 50 to 270 ms in the hosts and the views at once, and the idle processors rise from 6 to between 8 and 11. The network writes 350 to 395 MB/s
  throughout, and mostly less during a stall. The guest's dirty pages do not change. That suggests the hypervisor's side of the disk, but a control without Mumble gave no result.
- **Next is a view's garbage collection,** every 5 to 7 s for 25 to 50 ms. A larger heap makes it three times as rare, for 2 GB in each view. With so few runs the p99 did not show that gain.
- **The machine has little slack.** The nodes and the generator take 25 cores, of which 7 are system time, and 5 stay idle even while threads wait. More processors for a node cost CPU time: hosts took 7.5 cores with 6, against 7.0 to 7.3 with 2.
  So the gain of [4 processors for one large host](../decisions/tail-of-host-writes.md) does not carry over.
- **Wrong guesses.** I expected the four views, which get the same input, to compact at the same moments. With pacing, 65% of the slowest probes overlapped a compaction, and 73% of all, and the tail remained.
  The generator's collections overlap at most 10% of the slowest probes, and the hosts' at most 5%.

## What stands in the way

A probe waits for three fsyncs in sequence, two at its host and one in the slowest of four views, on one disk that 48 nodes share. That disk was slow for more than 1% of the time in most runs.
Without those seconds the p99 is 56 to 73 ms, on a machine with four fifths of its processors busy. So the target needs both a disk without such stalls and less CPU time per commit.
