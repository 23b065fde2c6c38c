# A quarter of the hosts and commits of peak-short.yaml, for comparing the cost of a commit on 12 cores. Keep --data-dir on a real disk.
name: peak-quarter
seed: 1
topology:
  hosts: 10
  relays: 3
  views: 1
  args:
    host: [--retention-bytes, 1GiB, --cache-bytes, 256MiB]
    relay: [--retention-bytes, 6GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  p256Fraction: 0.01
  classes:
    - {name: celebrity, followers: 2000, posts: 2000, popularity: 3000, writeActivity: 5}
    - {name: archivist, count: 2, posts: 1000, likes: 4000, follows: 500, popularity: 50, writeActivity: 20}
    - name: person
      count: 7997
      follows: {type: lognormal, mean: 20, sigma: 1, max: 2000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      replies: {type: exponential, mean: 2}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      reposts: {type: exponential, mean: 2}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
      readActivity: {type: lognormal, mean: 1, sigma: 1}
warmup: 10s
duration: 20s
writes:
  rate: 2000
reads:
  rate: 2000
  readers: 2000
  viewSkew: 1.2
  pageDepth: {type: pareto, min: 1, alpha: 6, max: 10}
freshness: {rate: 100}
checks: {convergenceTimeout: 2m}
history: {accountFraction: 0.005, readFraction: 0.05}
windows:
  - {name: all, from: 0s, to: 20s, healthy: true}
thresholds:
  - {figure: freshness.p99, max: 2s}
  - {figure: freshness.popular.p99, max: 2s}
  - {figure: freshness.delete.p99, max: 2s}
  - {figure: write.rate, min: 1950}
  - {figure: read.rate, min: 1950}
  - {figure: write.failure_ratio, max: 0.0001}
  - {figure: read.failure_ratio, max: 0.0001}
