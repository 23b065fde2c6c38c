# The baseline, and later versions against it

The tag `baseline` is `cdd4d18`: the first commit on which `workloads/quick.yaml` passes, before any tuning.

All figures are from a 32-vCPU AMD EPYC guest that ran nothing else, although its physical host had other tenants.
Versions ran alternately, three times each, driven by the newer version's load generator, with fsync, verification and
authentication on. Every run is listed, in order. No completed run had a wrong answer.

```sh
BASELINE=/path/to/old/mumble mumble bench --binary scripts/baseline-node --workload workloads/cost.yaml
mumble bench --workload workloads/cost.yaml
```

## Cost per operation (`cost.yaml`)

400,000 accounts and 3 million records on 4 hosts, 1 relay and 1 view; K-256 keys; frames of 3.95 KB. First 10,000
commits/s without reads, then 30,000 authenticated timelines/s of 34 KB without writes.

| Figure | `cdd4d18` | `85bee9a` | `c1036f4`, `GOMAXPROCS=4` per node |
|---|---|---|---|
| Host, µs per commit | 879, 757, 786 | 656, 661, 619 | 619, 616, 582 |
| Relay, µs per commit | 183, 165, 169 | 160, 158, 149 | 152, 152, 144 |
| View, µs per commit | 324, 243, 265 | 303, 310, 296 | 290, 290, 277 |
| View, µs per timeline | 277, 258, 258 | 184, 188, 180 | 97, 91, 87 |
| Freshness p99, ms | 94, 61, 61 | 46, 113, 47 | 69, 52, 65 |
| Timeline p99, ms | 2.7, 2.5, 2.6 | 2.8, 2.8, 2.8 | 3.0, 3.2, 2.9 |
| Refused reads | 0, 0, 0 | 0, 0, 0 | 1,855, 1,545, 1,898 |
| Indexing the load, s after it ended | 48, 41, 44 | 25, 25, 26 | not recorded |

- The third column is a later series without baseline runs beside it, and changes both the code and the processor
  limit, so it does not say which of them halved the cost of a timeline. Its refused reads (503) fell outside the
  measured window, presumably while the cache was cold; the cause was not investigated.
- No node was saturated (in the third column the view used 2.9 of its 4 processors), so batches are smaller than at
  saturation and the figures include idle polling. The population is below a million and the frames below 5 KB, to fit
  six runs into half an hour.
- The view's cost per commit did not improve: the median rose from 265 to 303 µs, inside the baseline's range. The
  newer view also runs its two default apps, which the baseline lacks.
- With a signature verification V of 65 µs (not measured in these runs), the last medians are 9.5 V for the host,
  2.3 V for the relay and 4.5 V for the view. The targets are 5.6, 2.1 and 3.8 V, so all three are missed at this
  load. The target of 100 µs per timeline is met in the third column only.

## Peak load for one minute

100,000 accounts and about 8.5 million records on 40 hosts, 3 relays and 4 views; 8,000 commits/s beside 20,000
reads/s. For `c1036f4` frames were 2.7 KB and responses 22 KB.

**The baseline has no figures here.** In all three runs of `peak-short.yaml` its views panicked in a Pebble compaction
(`replicated-write-path.md` has the cause), and the run was stopped after 300 s. `cost.yaml` has no deletes for that
reason. On a shared machine with less relay retention, the baseline's snapshot repair deadlocked instead.

| Figure | `f4ba4a1`, `peak-short.yaml` | `c1036f4`, one minute of `peak.yaml` |
|---|---|---|
| Successful reads/s | 11,850, 14,898, 15,302 | 17,883, 20,747, 20,796 |
| Failed reads | 42%, 28%, 26% | 13.9%, 0.77%, 0.55% |
| Read p99, ms | failed | failed, 978, 348 |
| Freshness p99, s | 21.3, 18.3, 16.8 | 3.03, 1.52, 1.01 |
| Write p99, ms | not recorded | 566, 177, 98 |
| Cores: hosts, relays, views, generator | not recorded | 7.0, 3.6, 14.1, 2.2 (median) |
| Indexing the load, s after it ended (baseline: 138, 138, 129) | 95, 96, 93 | 59, 54, 53 |

The second column has a warm-up of 60 s instead of 15 s, which is part of its gain, and the retention of
`peak-short.yaml`. In its first run the guest's processors waited 296 s for the physical host, against 18 s and 9 s in
the others. Two of three runs hold the rates with freshness p99 under 2 s; none meets the workload's failure threshold
of 0.01%, because views refuse reads with 503.

The figures marked "not recorded" for `f4ba4a1` were lost to a mistake in the `jq` filter that summarized the reports.

## Peak load: `c6242db` against `3ca779f`

`workloads/peak-short.yaml` of `3ca779f`, which has the warm-up of 60 s. Frames were 2.7 KB and responses 22 KB.

```sh
mumble bench --binary /path/to/either/mumble --workload workloads/peak-short.yaml
```

| Figure | `c6242db` | `3ca779f` |
|---|---|---|
| Freshness p50, ms | 389, 56, 51 | 37, 34, 34 |
| Freshness p99, ms | 4,485, 371, 351 | 112, 86, 95 |
| Read p99, ms | failed, 86, 78 | 25, 19, 20 |
| Failed reads, of 1.25 million | 154,500, 483, 462 | 0, 0, 0 |
| Write p99, ms | 3,564, 59, 48 | 29, 21, 23 |
| Cores: hosts | 6.98, 7.31, 7.34 | 7.68, 7.65, 7.64 |
| Cores: relays | 3.81, 3.83, 3.82 | 4.02, 4.02, 4.01 |
| Cores: views | 12.25, 12.85, 12.67 | 11.12, 10.94, 10.86 |
| Cores: load generator | 2.59, 2.29, 2.29 | 2.48, 2.52, 2.53 |
| Until the views have the population, s | 141, 103, 109 | 87, 83, 80 |
| Thresholds of the workload | missed in all three | met in all three |

In the first run of `c6242db` the guest's processors waited 475 s for the physical host, against at most 8 s in the others.
Freshness p99 meets the target of 250 ms, and misses the goal of 50 ms. **Hosts and relays got 4 to 5% more expensive at this load**;
smaller batches at the lower latency would explain that, but it was not investigated.

## Saturation: `baseline` against `7d85f15`

The script that ran these is in 2f1b759. It was removed afterwards, since it served this one comparison.

```sh
export BASELINE=/path/to/old/mumble
scripts/compare-versions prepare data       # 11 minutes, 36 GB
for round in 1 2 3; do scripts/compare-versions baseline data; scripts/compare-versions current data; done
```

Three sequences of measurements ran side by side on disjoint cores, so they shared caches, memory and one disk. The directory, hosts and
relay that feed a view are those of `7d85f15` for both versions. Keys are K-256. V is one libsecp256k1 verification, sampled during the
host's and the relay's measurement on their own cores. In the first run of `7d85f15` the processors waited 52 s for the physical host, and at most 6 s in the others.

| Measurement | Input |
|---|---|
| Host | `test/hostcost`: 1 million accounts, frames of 4.9 KB, `GOMAXPROCS=4`, 35 s after a warm-up of 20 s. Each version keeps its store between runs. |
| Relay | `test/relaycost`: 1 million accounts, 500,000 commits of 4.8 KB, `GOMAXPROCS=4` |
| View, catch-up | 1 million accounts and five apps. A copy of a stopped view reads a backlog of 500,559 skewed commits of **3.9 KB**, without deletes or new writes, on 4 or 16 cores. |
| Timeline | **100,000 accounts**, 5,000 readers, 30 posts in 28 KB, the whole view on one core. Steps of 8 s, of which the last 6 count. |
| Backfill | 100,000 accounts with 8.16 million records, five apps, 16 cores, from an empty directory until ready |

| Figure | `baseline` | `7d85f15` | Target |
|---|---|---|---|
| Host, µs per commit | 544, 547, 484 | 288, 310, 295 | |
| V beside it, µs | 50.3, 50.6, 51.4 | 50.8, 52.6, 50.3 | |
| Host, V per commit | 10.8, 10.8, 9.4 | 5.67, 5.90, 5.86 | 5.6: **missed** |
| Host, commits/s | 7,020, 7,013, 7,622 | 12,299, 11,777, 12,339 | |
| Relay, µs per commit | 125, 137, 133 | 101, 119, 113 | |
| V beside it, µs | 43.3, 51.1, 48.4 | 40.3, 45.9, 49.3 | |
| Relay, V per commit | 2.90, 2.68, 2.75 | 2.50, 2.59, 2.28 | 2.1: **missed** |
| Relay, commits/s | 30,619, 28,368, 28,933 | 38,197, 32,410, 34,353 | |
| View on 4 cores, µs per commit after the first tenth | invalid | 159, 162, 159 | |
| The same from the start of the process | invalid | 168, 171, 169 | |
| View, V per commit, by the host's V | invalid | 3.1, 3.1, 3.2 | 3.8: met, with smaller frames |
| Timeline, µs at 3,000/s | 159, 210, 214 | 133, 112, 116 | |
| At 6,000/s | 144, 153, 159 | 86, 94, 85 | |
| At 10,000/s | overloaded | 84, 94, 77 | |
| At 14,000/s, with 0.91 to 1.00 cores busy | overloaded | 70, 71, 65 | 100: met, with fewer accounts |
| Per successful timeline with 24,000/s offered | 121, 120, 121 | 65, 70, 59 | |
| Backfill, s | failed | 18.7, 18.3, 17.9 | |
| Backfill, records/s | failed | 436,000, 446,000, 456,000 | 300,000: met |
| Catch-up on 16 cores, s, with the start of the process | invalid | 9.4, 7.4, 7.2 | |
| The same in multiples of 8,000 commits/s | invalid | 6.6, 8.5, 8.7 | 5: met, for 63 s of backlog instead of 20 minutes |

No goal is met.

- **The relay's figure is worse than the 1.8 V of `sync-pipeline-cost.md`**, from the same benchmark on a shared machine. It took more time per commit here
  (101 to 119 µs against 79 to 85) at a similar V. This machine turned out to lack AVX-512, so each signature cost a whole V, in the view too ([relay-cost-per-commit.md](../decisions/relay-cost-per-commit.md)).
- The subscriber of the baseline's relay received no frames, so the baseline's figure probably lacks the cost of sending them.
- **The baseline's view and catch-up figures are invalid.** After 530 s of preparation its view did not have the population, and the script stopped it. It therefore
  resumed in the bulk load, at 606 bytes of stream per record, instead of at the single-record commits. For those records it took 111, 108 and 113 µs each on 4 cores,
  and 26.8, 28.8 and 27.3 s on 16. Whether it had stalled or was only slower is not known.
- **The baseline cannot backfill this population.** In each run it reported ready after 32 s with no record indexed. In a rehearsal with 500 accounts its
  repairs were stalled, which resembles the deadlock in `view-backfill.md`.
- The view's V was sampled on other cores, in an overlapping period. With the relay's V, sampled later, the view costs 3.9, 3.5 and 3.2 V.
  On 16 cores it costs 206, 190 and 189 µs per commit.
- A step with a growing queue understates the cost, because responses count by their scheduled time and CPU time by the clock. That is the case for the baseline at 10,000/s
  (100 µs in each run, p99 1.5 to 2.8 s) and for `7d85f15` at 18,000/s (55 µs in each run, p99 1.5 to 3.3 s). At 14,000/s, p99 was 180, 420 and 11 ms.
  The baseline failed reads from 14,000/s (78, 98, 104 µs per success; at 18,000/s 117, 126, 117), and `7d85f15` at 24,000/s.

## Later runs

The host and the relay now meet their targets: see [host-cost-per-commit](../decisions/host-cost-per-commit.md) and [relay-cost-per-commit](../decisions/relay-cost-per-commit.md), which also explains the 1.8 V.
These are single runs on a shared machine with AVX-512, with the hosts' and the relay's data on tmpfs and the view's on disk. V was not sampled during them; twelve samples shortly afterwards gave 39 to 64 µs, with a median of 54.

| Workload | Commit | Result |
|---|---|---|
| `catch-up`: 20 minutes offline at 8,000 commits/s of 2.5 KB, which continue | 7efa175 | Ready after 175 s, or 7.8 times real time, at 135 µs per commit. Nothing was fetched from hosts. The goal of 20 is missed. |
| `view-cost`: 1 million accounts, frames of 3.9 KB | d2dc5c1 | 142 µs per commit: 2.6 V by the median, and 3.6 V by the fastest sample |
| `cost-read`: 1 million accounts, 70 million records, 100,000 readers, a cache of 4 GiB, and 60,000 timelines/s from a cold start | d2dc5c1 | **Overloaded**: about 3,700 answers/s on 12.5 cores, and the rest failed. No answer was wrong. |
| The same with a cache of 24 GiB and a ramp of 110 s, beside another workload | 8b05e41 | 59,970 timelines/s on 7.1 cores, or 119 µs each, with a p99 of 10 ms and no failure. The view used 18.7 GB. |
| The same in steps of 10 s, on an idle machine | 8b05e41 | 133 µs at 60,000/s, 103 µs at 100,000/s and **90 µs at 140,000/s**, with a p99 of 8 ms and no failure. Of 180,000/s it answered 122,000, at 95 µs. The target holds only near saturation. |
