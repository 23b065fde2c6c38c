# A purge of 50,000 posts/s for a minute beside peak load: as takedowns of accounts with 1,000 posts.
name: purge-takedown
seed: 9
topology:
  hosts: 10
  relays: 2
  views: 2
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  classes:
    - {name: spammer, count: 3010, posts: 1000, follows: 20, popularity: 1}
    - name: person
      count: 50000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
# The warm-up fills the query caches before the load reaches its peak.
warmup: 25s
duration: 90s
writes:
  rate: [{at: -15s, rate: 1000}, {at: -5s, rate: 8000}]
reads: {rate: 20000, readers: 20000}
freshness: {timeout: 2m}
events:
  - {at: 20s, duration: 60s, purge: {class: spammer, mode: takedown, rate: 50000}}
checks: {convergenceTimeout: 10m}
history: {accountFraction: 0.005}
windows:
  - {name: before, from: 0s, to: 19s, healthy: true}
  - {name: purge, from: 20s, to: 80s}
thresholds:
  - {figure: purge.p99, max: 2s}
  - {figure: read.p99, window: purge, max: 20ms, factor: 2, baselineWindow: before}
  - {figure: freshness.p99, window: purge, max: 2s}
