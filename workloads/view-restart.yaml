# A view in one process restarts under reads. Give it four processors, of which the load uses about 60%.
name: view-restart
seed: 6
topology: {hosts: 2, relays: 1, views: 1, args: {view: [--cache-bytes, 4GiB, --compress, all]}}
population:
  classes:
    - name: person
      count: 30000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 2000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: 6
      likes: 10
warmup: 25s
duration: 35s
writes: {rate: 1000}
reads: {rate: [{at: -25s, rate: 2000}, {at: -8s, rate: 10000}], readers: 10000, compression: true}
faults:
  - {kind: kill, target: view-0, at: 10s, duration: 100ms}
checks: {listingFraction: 0.02}
windows:
  - {name: before, from: 0s, to: 9s}
  - {name: start, from: 10s, to: 20s}
  - {name: after, from: 21s, to: 35s}
thresholds:
  - {figure: read.failure_ratio, window: after, max: 0}
