# The cost of archived commits, and of the fixes since 2ed7ce04

With `--archive-commits sync` in both, b673a76d uses no more CPU time per commit than 2ed7ce04, but its writes are slower: at the median by 4 ms in `peak-short`, and by 10 ms in `active-readers`.
No run had a wrong answer, or a failed read, write or probe.

## Method

An otherwise idle AMD EPYC VM with 32 cores, 128 GiB and no AVX-512; Go 1.26.8. The nodes, the archive's directory and the load generator share it. The two commits alternate, each with its own load generator.
A run is `peak-short.yaml` and then `active-readers.yaml`, with the command in its header.

Nodes do not inherit `MUMBLE_*` variables from `mumble bench`, so both commits ran copies of the workloads with `--archive-commits, sync` added to `topology.args.host`.

**b673a76d has two runs instead of three.** The time limit of the comparison expired before its third. Frame and response sizes were not kept; [earlier runs](final-timings.md) of these workloads have them.

The VM's processors waited for its host for 33, 8, **374**, **920** and 15 s in the five runs, in the order of the tables. The third and fourth are therefore disturbed, in one workload or in both.
Latencies are in ms, and CPU times in µs per commit. A view's includes its reads.

## `peak-short.yaml`

100,000 accounts, 8,118 commits/s and 20,916 reads/s.

| Commit | Result | Freshness p50 | Freshness p99 | Write p50 | Write p99 | Read p99 | Generator lag p99 | Host CPU | Relay CPU | View CPU |
|---|---|---|---|---|---|---|---|---|---|---|
| 2ed7ce04 | **Fails** | 46.7 | 417 | 25.6 | 92 | 51.5 | **12.2** | 995 | 150 | 322 |
| b673a76d | Passes | 40.1 | 234 | 29.8 | 210 | 22.2 | 8.6 | 984 | 140 | 317 |
| 2ed7ce04 | Passes | 37.0 | 109 | 25.6 | 91 | 20.6 | 7.5 | 1,017 | 141 | 316 |
| b673a76d | **Fails** | 41.9 | 163 | 28.3 | 104 | 28.1 | **10.4** | 963 | 142 | 320 |
| 2ed7ce04 | Passes | 35.8 | 119 | 23.5 | 78 | 22.6 | 8.6 | 1,005 | 141 | 316 |

Both failures are the three thresholds on freshness. Their figures are below the limit of 2 s, but count as not measured, because the load generator was over 10 ms late.

Freshness p99 of b673a76d is within the range of 2ed7ce04, but above both of its passing runs, and its write p99 is above all three. Its first run had two periods of slow writes, of 5 and 6 s, whose cause was not examined.

## `active-readers.yaml`

46,715 accounts, 8,050 commits/s and 4,239 reads/s.

| Commit | Result | Freshness p50 | Freshness p99 | Write p50 | Write p99 | Read p99 | Generator lag p99 | Host CPU | Relay CPU | View CPU |
|---|---|---|---|---|---|---|---|---|---|---|
| 2ed7ce04 | Passes | 11.3 | 25.8 | 8.1 | 17.8 | 7.1 | 2.3 | 713 | 135 | 376 |
| b673a76d | Passes | 19.0 | 31.2 | 17.6 | 31.0 | 7.3 | 3.1 | 569 | 135 | 363 |
| 2ed7ce04 | Passes | 24.6 | 52.8 | 18.9 | 38.4 | 12.7 | 4.8 | 618 | 142 | 412 |
| b673a76d | Passes | 19.2 | 32.3 | 18.2 | 32.3 | 8.4 | 4.0 | 616 | 143 | 390 |
| 2ed7ce04 | Passes | 11.1 | 24.0 | 8.2 | 19.2 | 7.7 | 3.6 | 698 | 134 | 378 |

**Against the undisturbed runs of 2ed7ce04, the median write takes 18 ms instead of 8, and median freshness 19 ms instead of 11.** A host uses 12 to 20% less CPU time.
The likely cause of both is the [limit of 50 segments a second](../decisions/acknowledged-means-archived.md#bounding-the-segments): each of the four hosts exhausts its burst, and a commit then waits
10 ms more on average, for a larger upload. No run without the limit has confirmed that.

## Against asynchronous commits

[Earlier runs](final-timings.md) with `async`, on another VM of this kind, had a median freshness of 23 to 25 ms in `peak-short`, a p99 of 69 to 81 ms, and 807 to 817 µs per commit of a host.
[The decision](../decisions/acknowledged-means-archived.md) compares the two modes on one machine.
