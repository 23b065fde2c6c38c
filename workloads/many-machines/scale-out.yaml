# 250,000 reads/s from one view beside 8,000 commits/s, on the network of topology.yaml, from 32 load generators.
# The caches fill during the first three minutes. Stop machines after the fourth to measure recovery.
name: scale-out
seed: 1
population:
  hostSkew: 1
  p256Fraction: 0.01
  classes:
    - {name: celebrity, followers: 27000, posts: 2000, popularity: 3000, writeActivity: 5}
    - {name: archivist, count: 2, posts: 10000, likes: 40000, follows: 2000, popularity: 50, writeActivity: 20}
    - name: person
      count: 99997
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      replies: {type: exponential, mean: 2}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      reposts: {type: exponential, mean: 2}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
      readActivity: {type: lognormal, mean: 1, sigma: 1}
duration: 5m
writes: {rate: 8000}
reads:
  rate: [{at: 0s, rate: 20000}, {at: 90s, rate: 250000}]
  readers: 100000
  compression: true
  pageDepth: {type: pareto, min: 1, alpha: 6, max: 10}
freshness: {rate: 100}
checks: {convergenceTimeout: 2m, listingFraction: 0.02, deepFraction: 0.002}
history: {accountFraction: 0.002, readFraction: 0.02}
windows:
  - {name: ramp, from: 0s, to: 3m}
  - {name: steady, from: 3m, to: 4m, healthy: true}
  - {name: faults, from: 4m, to: 5m}
thresholds:
  - {figure: read.rate, window: steady, min: 250000}
  - {figure: read.p99, window: steady, max: 50ms}
  - {figure: freshness.p99, window: steady, max: 2s}
