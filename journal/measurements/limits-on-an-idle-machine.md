# Three limits on an idle machine: 2ed7ce04 and d54bcc33

- **Single deletes** no longer make other writes fail, but d54bcc33 misses the threshold on write p99 after the purge in all three runs.
- **A random purge and a catch-up** meet their thresholds in only one of three runs of d54bcc33, and in none of 2ed7ce04. The ranges overlap, so these runs show no gain.
- **`active-readers`** has a median write of 8.7 to 8.9 ms in the undisturbed runs, against 7.4 to 8.1 ms in 2ed7ce04 and [18 ms in b673a76d](cost-of-archived-commits-and-fixes.md). The disturbed run of d54bcc33 fails.

No run had a wrong answer.

## Method

An otherwise idle AMD EPYC VM with 32 cores, 128 GiB and no AVX-512. The nodes, the archive's directory and the load generators share it. The two commits alternate, three times each and without a warm-up run, each with its own load generator.
Nodes do not inherit `MUMBLE_*` variables from `mumble bench`, so both commits ran copies of the workloads with `--archive-commits, sync` added to `topology.args.host`.

A run is the first workload alone, and then the other two at the same time. The last of them ends after about 42 s, so it overlaps the other's purge, but not its catch-up.

```sh
MUMBLE=$PWD/mumble PINNED_ROLE=ROLE PINNED_CPUS=CPUS taskset -c OTHERS ./mumble bench --binary scripts/pinned-node --workload COPY --json
```

| Workload | `ROLE` | `CPUS` | `OTHERS` | Data directory |
|---|---|---|---|---|
| `active-readers.yaml` | view | 0-4 | 5-31 | The default temporary directory |
| `purge-and-catch-up-half.yaml` | view | 0-3 | 4-11 | In `/dev/shm` |
| `purge-single-connection-limit.yaml` | host | 16-18 | 19-27 | In `/dev/shm` |

The VM's processors waited for its host for 3, 2, 4, **1,141**, **352** and 4 s in the six runs. **Runs 4 and 5 are therefore disturbed**, and are marked with an asterisk. The waiting time is known per run, not per workload.
Latencies are in ms. A percentile is "failed" where more than 1% of the requests or probes failed. A load generator that is over 10 ms late at p99 makes the latencies beside it unreliable.

## `active-readers.yaml`

46,715 accounts and 8,000 scheduled writes/s. The mean frame has 3.7 to 3.8 kB, and the mean read response 10.5 to 10.8 kB. No write or freshness probe failed.

| Run | Commit | Result | Freshness p50 | Freshness p99 | Write p50 | Write p99 | Read p99 | Failed reads | Generator lag p99 | Host µs per commit |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 2ed7ce04 | Passes | 11.8 | 29.1 | 8.1 | 17.3 | 8.6 | 0 | 3.8 | 718 |
| 2 | d54bcc33 | Passes | 13.6 | 28.6 | 8.7 | 18.9 | 8.4 | 0 | 3.9 | 522 |
| 3 | 2ed7ce04 | Passes | 10.9 | 24.0 | 7.4 | 15.8 | 7.5 | 0 | 2.7 | 689 |
| 4* | d54bcc33 | **Fails** | 632 | 8,028 | 371 | 7,782 | failed | **16,769** (10%) | 768 | 534 |
| 5* | 2ed7ce04 | Passes | 16.2 | 54.7 | 10.7 | 42.6 | 10.2 | 0 | 4.8 | 654 |
| 6 | d54bcc33 | Passes | 14.0 | 30.4 | 8.9 | 19.3 | 8.4 | 0 | 3.6 | 541 |

In the undisturbed runs, a host uses about a quarter less CPU time per commit, and median freshness is 2 to 3 ms worse.
The VM's waiting time is the likely cause of the failure in run 4, in which the load generator was late too. Its logs were not kept, so nothing confirms that.

## `purge-and-catch-up-half.yaml`

8,100 accounts, 4,000 writes/s and 16,500 reads/s. Every run acknowledged 25,000 deletes/s, and no read, write or probe failed. Triples are the windows before, purge and catch-up.

| Run | Commit | Result | Purge p99 | View's cores, of 4 | Read p99 | Freshness p99 in catch-up | Generator lag p99 in catch-up |
|---|---|---|---|---|---|---|---|
| 1 | 2ed7ce04 | **Fails** | **4,239** | 2.91, 3.43, 3.45 | 6.6, **32.3**, 41.9 | 5,325 | 6.4 |
| 2 | d54bcc33 | Passes | 125 | 2.81, 3.14, 3.09 | 6.6, 14.0, 34.7 | 3,850 | 4.9 |
| 3 | 2ed7ce04 | **Fails** | 553 | 2.84, 3.24, 3.04 | 6.4, **21.8**, **55.0** | 2,970 | 6.2 |
| 4* | d54bcc33 | **Fails** | **3,666** | 3.04, 3.39, 3.38 | 34.9, 37.9, 44.8 | 6,226 | **13.0** |
| 5* | 2ed7ce04 | **Fails** | **9,748** | 3.00, 3.38, 3.17 | 17.4, **57.0**, 32.0 | 4,116 | 8.5 |
| 6 | d54bcc33 | **Fails** | 1,275 | 2.88, 3.39, 3.46 | 6.5, **32.2**, **50.9** | 6,840 | 8.6 |

Bold figures miss a threshold: 2 s for the purge; for reads, the larger of 20 ms and twice the p99 before during the purge, and 50 ms during the catch-up. Run 6 fails although it is undisturbed.
The read rate was not adjusted: the view is 24 to 30% idle before the purge, where the workload's header asks for 20 to 25%.

## `purge-single-connection-limit.yaml`

4,400 accounts, 2,600 other writes/s, and 224,000 single deletes scheduled at 16,000/s. No other write failed before the purge. Triples are the windows before, purge and after.

| Run | Commit | Failed other writes: all (purge, after) | Their p99 | Failed deletes | Deletes/s | Purge p99 | Host's cores, of 3 | Generator lag p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | 2ed7ce04 | 10,994 (5,295, 3,540) | 4.8, failed, failed | 91,610 | 7,073 | failed | 1.18, 2.85, 1.83 | 15.5 |
| 2 | d54bcc33 | 0 | 8.9, 210, **196** | 0 | 11,889 | 4,792 | 0.72, 2.43, 0.98 | 5.8 |
| 3 | 2ed7ce04 | 10,034 (5,618, 2,537) | 5.4, failed, failed | 85,088 | 7,668 | failed | 1.22, 2.82, 1.72 | 12.5 |
| 4* | d54bcc33 | 0 | 10.0, 422, **118** | 28,285 | 8,903 | 8,765 | 0.83, 2.40, 1.40 | 49.6 |
| 5* | 2ed7ce04 | 15,645 (6,707, 6,415) | 19.0, failed, failed | 111,244 | 5,762 | failed | 1.38, 2.45, 1.96 | 1,649 |
| 6 | d54bcc33 | 0 | 8.7, 353, **109** | 0 | 10,746 | 6,840 | 0.85, 2.41, 1.28 | 13.2 |

**All six runs fail.** 2ed7ce04 misses both thresholds, and d54bcc33 only that of 100 ms for write p99 after the purge. At these rates the deletes take 19 to 22 s, so they continue into the window "after", which begins 16 s after the first.
Before the purge, write p99 is about 9 ms instead of 5 in the undisturbed runs.
