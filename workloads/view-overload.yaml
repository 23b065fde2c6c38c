# A view on one processor of its own, which answers about 3,000 of these timelines/s. It pauses for 5 s at 70% of that, and
# is later offered twice as much for 15 s. Run it with scripts/pinned-node, PINNED_ROLE=view and one processor.
name: view-overload
seed: 22
topology: {hosts: 2, relays: 1, views: 1, args: {view: [--cache-bytes, 1GiB, --compress, all]}}
population:
  classes:
    - {name: person, count: 5000, follows: {type: lognormal, mean: 60, sigma: 1, max: 2000}, posts: 6, likes: 10, popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}}
warmup: 10s
duration: 60s
writes: {rate: 500}
freshness: {rate: 20}
reads:
  rate: [{at: -10s, rate: 300}, {at: -2s, rate: 2100}, {at: 30s, rate: 2100}, {at: 30.1s, rate: 6000}, {at: 45s, rate: 6000}, {at: 45.1s, rate: 2100}]
  mix: {getTimeline: 1}
  pageSize: 100
  readers: 2000
  compression: true
faults:
  - {kind: pause, at: 5s, duration: 5s, target: "view-*", all: true}
checks: {listingFraction: 0.02}
windows:
  - {name: after-pause, from: 18s, to: 30s}
  - {name: overload, from: 30s, to: 45s}
  - {name: after-overload, from: 50s, to: 60s}
thresholds:
  - {figure: read.failure_ratio, window: after-pause, max: 0.0001}
  - {figure: read.p99, window: after-pause, max: 250ms}
  - {figure: read.rate, window: overload, min: 2000}
  - {figure: freshness.p99, window: overload, max: 2s}
  - {figure: read.failure_ratio, window: after-overload, max: 0.0001}
  - {figure: read.p99, window: after-overload, max: 250ms}
