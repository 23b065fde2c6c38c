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
