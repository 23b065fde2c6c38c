# Three purges of 50,000 posts/s, a replay and a migration with a stale host in turn, beside peak load,
# on the network of failures-topology.yaml, from 4 load generators.
name: failures
seed: 9
population:
  hostSkew: 1
  classes:
    - {name: contiguous, count: 64, posts: 48000, follows: 20, popularity: 20}
    - {name: random, count: 64, posts: 48000, follows: 20, popularity: 20}
    - {name: takedown, count: 3012, posts: 1000, follows: 20, popularity: 1}
    - {name: celebrity, host: 3, followers: 27000, posts: 2000, popularity: 3000}
    - name: person
      count: 50000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 30s
duration: 300s
writes: {rate: 8000}
reads: {rate: 20000, readers: 20000, compression: true}
freshness: {timeout: 1m}
events:
  - {at: 20s, duration: 60s, purge: {class: contiguous, mode: contiguous, rate: 50000}}
  - {at: 85s, duration: 60s, purge: {class: random, mode: random, rate: 50000}}
  - {at: 150s, duration: 60s, purge: {class: takedown, mode: takedown, rate: 50000}}
faults:
  - {kind: withhold, at: 220s, duration: 25s, fraction: 0.02}
  - {kind: replay, at: 225s, age: 2m, target: relay-0}
  - {kind: migrate, at: 265s, duration: 30s, class: celebrity, toHost: 2, stale: true}
checks: {convergenceTimeout: 2m, listingFraction: 0.1}
history: {accountFraction: 0.005}
windows:
  - {name: before, from: 0s, to: 19s, healthy: true}
  - {name: contiguous, from: 20s, to: 80s}
  - {name: random, from: 85s, to: 145s}
  - {name: takedown, from: 150s, to: 210s}
  - {name: replay, from: 220s, to: 265s}
  - {name: migration, from: 265s, to: 300s}
thresholds:
  - {figure: purge.p99, window: contiguous, max: 2s}
  - {figure: purge.p99, window: random, max: 2s}
  - {figure: purge.p99, window: takedown, max: 2s}
  - {figure: read.p99, window: contiguous, max: 20ms, factor: 2, baselineWindow: before}
  - {figure: read.p99, window: random, max: 20ms, factor: 2, baselineWindow: before}
  - {figure: read.p99, window: takedown, max: 20ms, factor: 2, baselineWindow: before}
  - {figure: freshness.p99, max: 2s}
  - {figure: repair_all_ms, max: 60s}
  - {figure: repair.final_commit.max, max: 15s}
  - {figure: migration.first_post.max, max: 2s}
