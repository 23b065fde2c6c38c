# CPU per commit of a host, a relay and a view, at a high write rate with no reads, on a million accounts.
# Raise writes.rate until write.rate stops following it to measure at saturation.
name: cost-commit
seed: 12
topology:
  hosts: 4
  relays: 1
  views: 1
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  classes:
    - {name: archivist, count: 2000, posts: 500, likes: 3000, follows: 200, writeActivity: 500}
    - name: person
      count: 998000
      follows: {type: lognormal, mean: 10, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 2, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 3, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 15s
duration: 60s
writes: {rate: 25000, hostReadFraction: 0}
freshness: {rate: 10}
checks: {listingFraction: 0.02, convergenceTimeout: 10m}
history: {accountFraction: 0.001}
