# A view with an empty disk indexes about 8 million records. Its relay retains too little, so they come from the hosts.
name: backfill
seed: 15
topology:
  hosts: 10
  relays: 1
  views: 1
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 16MiB]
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
duration: 2s
writes: {rate: 100}
freshness: {rate: 0}
faults:
  - {kind: emptyDisk, at: 0s, target: view-0}
checks: {convergenceTimeout: 10m}
