# Every relay is down for a minute under load, and the views must keep converging from the hosts.
name: relays-down
seed: 7
topology:
  hosts: 10
  relays: 3
  views: 2
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  classes:
    - name: person
      count: 50000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 5s
duration: 90s
writes: {rate: 4000}
reads: {rate: 4000}
faults:
  - {kind: kill, at: 10s, duration: 60s, target: relay-*, all: true}
windows:
  - {name: before, from: 0s, to: 8s, healthy: true}
  - {name: down, from: 10s, to: 50s}
  - {name: after, from: 80s, to: 90s}
thresholds:
  - {figure: freshness.p99, window: down, max: 15s}
  - {figure: freshness.p99, window: after, max: 2s}
  - {figure: converged_without_relays, min: 1}
