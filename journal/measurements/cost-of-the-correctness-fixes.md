# The cost of the correctness fixes on the main job

`mumble bench --workload workloads/peak-short.yaml`, with release e71e2c6 and a later commit in turn, three times each, on an AMD EPYC
VM with 32 cores that ran nothing else. Each commit used its own load generator. "Lost" is the time for which the VM's processors waited
for the machine's, over the whole run of about 250 s. No run had a wrong answer.

## First series: ab6bd2d

| | e71e2c6 | ab6bd2d |
|---|---|---|
| Freshness p99, ms | 315, 162, 165 | 3,891, 540, 548 |
| Read p99, ms | 110, 32, 31 | 3,748, 184, 257 |
| Write p99, ms | 47, 32, 29 | 147, 51, 57 |
| Failed reads | 0, 0, 0 | 3,061, 0, 254 |
| Generator lag p99, ms | 17.8, 9.0, 8.2 | 24.3, 10.7, 12.1 |
| Host CPU per commit, µs | 863, 849, 856 | 928, 924, 931 |
| Lost, s | 10.0, 2.8, 2.9 | 12.7, 3.7, 2.4 |
| Runs that passed | 2 | 0 |

## Second series: 6b28d14, on another VM

The busiest view was profiled for 10 s of each run.

| | e71e2c6 | 6b28d14 |
|---|---|---|
| Freshness p99, ms | 351, 102, 85 | 252, 124, 127 |
| Read p99, ms | 147, 17, 15 | 69, 21, 25 |
| Write p99, ms | 49, 23, 19 | 42, 39, 40 |
| Failed reads | 0, 0, 0 | 0, 0, 0 |
| Generator lag p99, ms | 13.9, 5.1, 4.5 | 7.9, 6.8, 6.3 |
| Host CPU per commit, µs | 850, 838, 826 | 906, 904, 912 |
| Cores of the views | 12.4, 12.0, 11.6 | 11.9, 11.9, 11.7 |
| Assembling responses, CPU s in the profile | 5.0, 5.1, 4.7 | 5.6, 5.2, 5.4 |
| Lost, s | 36.2, 1.4, 1.3 | 11.8, 1.7, 2.1 |
| Runs that passed | 2 | 3 |

In both series a host takes 8% more CPU time per commit, and relays and views take the same as before. The workload leaves few processors
free, so its latencies depend on the machine. The first series' collapse of reads did not repeat, and its cause is not isolated. The guess that
a read's index of late changes feeds on itself was not confirmed: it is not among the profile's 20 largest entries of the query node.

## Third series: 5cdfee9, on a third VM

Two pairs of `peak.yaml`, of about 500 s each, and after the semicolon one pair of `peak-short.yaml`.

| | e71e2c6 | 5cdfee9 |
|---|---|---|
| Freshness p50, ms | 81, 40; 44 | 53, 43; 38 |
| Freshness p99, ms | 1,536, 193; 153 | 911, 279; 165 |
| Read p99, ms | 4,485, 45; 21 | 1,101, 114; 44 |
| Write p99, ms | 686, 32; 41 | 69, 44; 33 |
| Failed reads | 11,248, 0; 0 | 22,448, 79; 0 |
| Generator lag p99, ms | 211, 8.2; 6.4 | 13.9, 9.1; 6.9 |
| Host CPU per commit, µs | 848, 862; 824 | 951, 930; 904 |
| Cores of the views | 12.2, 11.9; 12.0 | 11.8, 11.6; 11.6 |
| Lost, s | 894, 13.2; 2.6 | 23.2, 13.8; 1.7 |
| Passed | No, yes; yes | No, yes; yes |

A host takes 8 to 12% more CPU time per commit. In the two pairs that lost equal time, read p99 is about twice the release's. The release's failure coincides
with a machine that lost much time. That of 5cdfee9 does not, and no trace shows its cause.

## Fourth series: 1e78991, on a fourth VM

| `peak-short.yaml` | e71e2c6 | 1e78991 |
|---|---|---|
| Freshness p99, ms | 471, 125, 107 | 183, 250, 152 |
| Read p99, ms | 248, 29, 20 | 36, 90, 37 |
| Write p99, ms | 91, 31, 24 | 45, 61, 47 |
| Failed reads | 0, 0, 0 | 0, 0, 0 |
| Generator lag p99, ms | 16.9, 7.7, 5.7 | 9.0, 11.9, 9.3 |
| Host CPU per commit, µs | 823, 857, 839 | 930, 927, 916 |
| Cores of the views | 12.6, 12.2, 12.0 | 11.9, 12.2, 12.0 |
| Lost, s; the first two include a purge's run | 113, 11.1, 1.4 | 3.5, 5.2, 1.5 |
| Runs that passed | 2 | 2 |

Both failures are only the generator's lag. [The purges](full-size-runs.md#the-purges-beside-release-e71e2c6) that ran between them cost more.

## Fifth series: e021a00, on a fifth VM

`distant-bulk` leaves processors spare. This series did not limit the nodes' processors, so it measures the cost, and does not show that small nodes meet the thresholds. All six runs passed, without a failed request.

| | e71e2c6 | e021a00 |
|---|---|---|
| Freshness p99, ms | 233, 156, 181 | 159, 160, 157 |
| Read p99, ms | 14, 12, 14 | 13, 14, 11 |
| Write p50, ms | 6.4, 6.0, 6.3 | 7.0, 7.0, 6.9 |
| Cores of the hosts | 3.3, 3.1, 3.3 | 3.8, 3.9, 3.7 |
| Cores of the relays | 2.0, 1.8, 2.0 | 1.9, 2.0, 1.9 |
| Cores of the views | 5.8, 5.3, 5.7 | 5.7, 6.0, 5.2 |
| Generator lag p99, ms | 2.5, 2.2, 2.3 | 2.3, 2.3, 2.3 |
| Lost, s | 9.2, 1.5, 2.6 | 1.3, 4.7, 1.4 |

Hosts take 16% more processor time at the median, and a write takes 0.7 ms longer.

One pair of `host-retry-storm` followed, and both commits passed it, with a lag of 2.0 and 2.5 ms, and 0.5 and 1.4 s lost. So on this VM it does not show the fixes' effect.
Its replicated host took 2.1 cores before the pause in the release, and 2.9 in e021a00. A group has no second fsync, so that is not the only cause of the hosts' cost.

## Sixth series: 3554ae2, on a sixth VM

`distant-bulk`, with two processors for each host and four for the view.

| | e71e2c6 | 3554ae2 |
|---|---|---|
| Freshness p50, ms | 188, 198, 205 | 169, 170, 170 |
| Freshness p99, ms | 307, 306, 466 | 361, 288, 333 |
| Read p99, ms | 27, 29, 154 | 39, 48, 67 |
| Failed reads | 0, 0, 29 | 0, 0, 0 |
| Write p50, ms | 5.9, 6.0, 6.0 | 7.1, 7.1, 7.1 |
| Write p99, ms | 13, 12, 13 | 17, 19, 18 |
| Cores of the hosts | 2.8, 2.7, 2.8 | 3.6, 3.6, 3.6 |
| Cores of the relays | 1.9, 1.9, 1.9 | 2.1, 2.1, 2.0 |
| Cores of the view | 3.6, 3.6, 3.7 | 3.7, 3.7, 3.7 |
| Generator lag p99, ms | 2.7, 2.3, 2.5 | 2.5, 2.5, 2.5 |
| Lost, s | 6.1, 3.8, 8.2 | 11, 11, 9.4 |
| Runs that passed | 2 | 3 |

Hosts take 29% more processor time and relays 10%, and a write takes 1.1 ms longer.

## The cause of the hosts' cost

CPU profiles of one host at e71e2c6 and at 344db16, in `directory-outage`, differ by 0.85 s in the handling of requests over 7 s. Of that, 0.73 s is `HasExecuted`, which
[looks up each request ID](../bugs/delayed-duplicate-undoes-later-write.md) in two or three periods of the store: about 70 µs per write in `host-retry-storm`. Writes without a request ID do not pay it.
