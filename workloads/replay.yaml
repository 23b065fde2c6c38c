# A relay replays 20 minutes of stream while 2% of a million repositories lose commits on both relays.
# The warm-up generates the replayed events. The run needs about 30 GB of disk.
name: replay
seed: 6
topology:
  hosts: 10
  relays: 2
  views: 1
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  classes:
    - name: person
      count: 1000000
      follows: {type: lognormal, mean: 10, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 2, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 3, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 20m
duration: 2m
writes: {rate: 1000}
reads: {rate: 4000}
faults:
  - {kind: withhold, at: 15s, duration: 30s, fraction: 0.02}
  - {kind: replay, at: 20s, age: 20m, target: relay-0}
checks: {convergenceTimeout: 10m}
history: {accountFraction: 0.002}
windows:
  - {name: all, from: 0s, to: 2m, healthy: true}
thresholds:
  - {figure: repositories_fetched_undamaged, max: 0}
  - {figure: repair_all_ms, max: 60s}
  - {figure: repair.final_commit.max, max: 15s}
  - {figure: freshness.p99, max: 2s}
