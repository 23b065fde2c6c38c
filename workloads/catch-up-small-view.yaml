# Give the view two processors of its own. It catches up after a directory outage, and its readers must not notice.
name: catch-up-small-view
seed: 7
topology: {hosts: 2, relays: 2, views: 1, args: {view: [--cache-bytes, 1GiB, --compress, all]}}
population:
  classes:
    - {name: person, count: 3000, follows: {type: lognormal, mean: 100, sigma: 1, max: 2000}, posts: 10, likes: 10, popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}, writeActivity: {type: lognormal, mean: 1, sigma: 2, max: 500}}
warmup: 6s
duration: 60s
writes: {rate: 2500}
reads: {rate: [{at: -6s, rate: 300}, {at: -2s, rate: 3200}], readers: 1000, compression: true, minRevFraction: 0}
freshness: {timeout: 60s, rate: 10}
faults:
  - {kind: kill, at: 8s, duration: 25s, target: "directory*"}
checks: {listingFraction: 0.02}
windows:
  - {name: before, from: 0s, to: 7s}
  - {name: catch-up, from: 33s, to: 45s}
  - {name: after, from: 45s, to: 60s}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: read.p99, window: catch-up, max: 50ms, factor: 2, baselineWindow: before}
