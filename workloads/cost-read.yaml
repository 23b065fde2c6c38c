# CPU per authenticated 30-post timeline, at a high read rate with no writes, on a million accounts.
# Raise reads.rate until read.rate stops following it to measure at saturation.
name: cost-read
seed: 13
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
    - name: person
      count: 1000000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 3, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 30s
duration: 60s
reads: {rate: 60000, mix: {getTimeline: 1}, readers: 100000, minRevFraction: 0}
freshness: {rate: 0}
checks: {deepFraction: 0.001, convergenceTimeout: 10m}
history: {accountFraction: 0.001}
