# A view returns after 20 minutes offline and catches up while the writes continue at the peak rate. It needs about 50 GB of disk.
# catch_up_speed is the time offline and catching up, divided by the time catching up.
name: catch-up
seed: 16
topology:
  hosts: 10
  relays: 1
  views: 1
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 32GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  classes:
    - name: person
      count: 100000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
duration: 25m
writes: {rate: 8000}
freshness: {rate: 0}
faults:
  - {kind: kill, at: 10s, duration: 20m, target: view-0}
checks: {convergenceTimeout: 10m}
thresholds:
  - {figure: catch_up_speed, min: 5}
