# CPU per commit of a view at saturation, on a million accounts. The view is paused, and then works off its backlog
# as fast as it can, so view.cpu_us_per_commit is that of full batches. It needs 6 cores and about 9 GB of disk.
name: view-cost
seed: 17
topology:
  hosts: 2
  relays: 1
  views: 1
  args:
    host: [--retention-bytes, 128MiB, --cache-bytes, 1GiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB, --retention-bytes, 128MiB]
population:
  hostSkew: 1
  classes:
    - {name: archivist, count: 600, posts: 500, likes: 6000, follows: 200, writeActivity: 5000}
    - name: person
      count: 999400
      follows: {type: lognormal, mean: 3, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 1, sigma: 1, max: 2000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 30s
duration: 110s
writes:
  rate: [{at: 80s, rate: 4500}, {at: 81s, rate: 100}]
  hostReadFraction: 0
freshness: {rate: 0}
faults:
  - {kind: pause, at: 1s, duration: 80s, target: view-0}
checks: {listingFraction: 0.005, convergenceTimeout: 10m}
history: {accountFraction: 0.001}
