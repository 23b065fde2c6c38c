# What the archive and the fixes beside it cost the main job

Earlier fixes, each cheap by itself, had made `peak-short.yaml` five times as slow. So the archive, the split of
`reposync` and the new notification indexes were timed together against 68e91c97, alternately, on an idle machine with
32 cores. The archive was a directory on the same disk. No run had a wrong answer, and every run of the two large workloads failed.

| `peak-short.yaml` | 68e91c97 | 427c79c2 |
|---|---|---|
| Freshness p99, ms | 12,534, 558, 543 | 2,099, 1,126, 402 |
| Freshness p50, ms | 471, 99, 73 | 214, 120, 104 |
| Failed reads, % | 12.7, 0.8, 0.4 | 4.7, 0.5, 0.0 |
| Write p99, ms | 333, 157, 134 | 182, 155, 111 |
| Host CPU per commit, µs | 1,006, 1,015, 1,011 | 1,030, 1,032, 1,026 |
| Relay CPU per commit, µs | 142, 139, 139 | 138, 135, 135 |
| View CPU per commit, reads included, µs | 365, 363, 359 | 361, 365, 366 |
| Whole run, loading included, s | 266, 257, 254 | 296, 306, 302 |

Hosts take 2% more CPU. The machine is full, so the latencies vary too much to show a difference. The whole run takes 45 s
longer, outside the measured minute. The cause was not examined; sign-ups, which now wait for the archive, are the first suspect.

| `active-readers.yaml` | 68e91c97 | 2f10f695 |
|---|---|---|
| Failed reads, % | 39.8, 48.0, 25.2 | 36.2, 38.6, 31.6 |
| Freshness p50, ms | 433, 509, 466 | 530, 5,775, 1,659 |

The view collapses in both. Median freshness is worse in all three pairs, which is unexplained.

| `archive-cost.yaml` at 2f10f695 | With the archive | Host with `--no-archive` |
|---|---|---|
| Host CPU per commit, µs | 445, 454, 485 | 495, 477, 529 |
| Write p99, ms | 9.6, 9.8, 9.9 | 10.1, 10.1, 10.4 |
| Relay CPU per commit, µs | 159, 161, 173 | 173, 170, 187 |

The archive cannot make a host cheaper. The run with it always came first, and the relay, which is the same in both,
differs by as much. Relative to the relay, the host takes 2.80, 2.82 and 2.80 with the archive, and 2.87, 2.80 and 2.83
without. So its cost at 2,000 commits/s is below what this method resolves. These runs of 15 s include no large snapshot.
