# 2 million accounts, 8,000 commits/s and 400,000 reads/s through every failure, on the network of network-topology.yaml.
# Give each load generator its --site. Faults of machines and of a site are injected from outside, in their windows.
name: network
seed: 13
concurrency: 400
preferLeaders: true
population:
  hostSkew: 1
  p256Fraction: 0.01
  loadTimeLimit: 10m
  classes:
    - {name: spammer, count: 160, posts: 19000, follows: 20, popularity: 20}
    - {name: celebrity, host: 9, followers: 1000000, posts: 2000, popularity: 3000}
    - name: active
      count: 99839
      follows: {type: lognormal, mean: 45, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 5, sigma: 1, max: 2000}
      replies: {type: exponential, mean: 1}
      likes: {type: lognormal, mean: 8, sigma: 1.2, max: 10000}
      reposts: {type: exponential, mean: 1}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
      readActivity: {type: lognormal, mean: 1, sigma: 1}
    - name: lurker
      count: 1900000
      follows: {type: lognormal, mean: 4, sigma: 1, max: 5000}
      popularity: 0
      likes: {type: exponential, mean: 0.5}
      writeActivity: 0.02
      readActivity: 0.02
warmup: 70s
duration: 295s
writes:
  rate: [{at: -60s, rate: 2000}, {at: -30s, rate: 8000}]
reads:
  rate: [{at: -70s, rate: 40000}, {at: -10s, rate: 400000}]
  readers: 100000
  compression: true
  pageDepth: {type: pareto, min: 1, alpha: 6, max: 10}
freshness: {rate: 60, authors: 800, timeout: 40s}
events:
  - {at: 135s, duration: 60s, purge: {class: spammer, mode: contiguous, rate: 50000}}
# The migration comes before the healthy window, so that the query caches fill for longer.
faults:
  - {kind: migrate, at: 0s, duration: 30s, class: celebrity, toHost: 1, stale: true}
  - {kind: withhold, at: 95s, duration: 20s, fraction: 0.02}
  - {kind: replay, at: 98s, age: 150s, target: relay-0}
checks: {convergenceTimeout: 70s, viewsPerAccount: 2, allViewsTime: 10s, listingFraction: 0.02, deepFraction: 0.001}
history: {accountFraction: 0.0005, readFraction: 0.005}
windows:
  - {name: migration, from: 0s, to: 35s}
  - {name: healthy, from: 35s, to: 95s, healthy: true}
  - {name: replay, from: 95s, to: 135s}
  - {name: purge, from: 135s, to: 200s}
  - {name: machines, from: 200s, to: 240s}
  - {name: site, from: 240s, to: 295s}
thresholds:
  - {figure: write.rate, window: healthy, min: 7840}
  - {figure: read.rate, window: healthy, min: 400000}
  - {figure: freshness.p99, window: healthy, max: 2s}
  - {figure: freshness.popular.p99, window: healthy, max: 2s}
  - {figure: freshness.delete.p99, window: healthy, max: 2s}
  - {figure: read.p99, window: healthy, max: 100ms}
  - {figure: read.failure_ratio, window: healthy, max: 0.0001}
  - {figure: write.failure_ratio, window: healthy, max: 0.0001}
  - {figure: repair_all_ms, max: 60s}
  - {figure: repair.final_commit.max, max: 15s}
  - {figure: migration.first_post.max, max: 2s}
  - {figure: purge.p99, max: 2s}
