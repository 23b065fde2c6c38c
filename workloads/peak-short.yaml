# One minute of peak.yaml, for comparing versions. Retention covers the whole load, so that no view needs a repair.
# The run needs about 45 GB of disk.
name: peak-short
seed: 1
topology:
  hosts: 40
  relays: 3
  views: 4
  args:
    host: [--retention-bytes, 1GiB, --cache-bytes, 256MiB]
    relay: [--retention-bytes, 6GiB]
    view: [--cache-bytes, 4GiB]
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
# The warm-up fills the query caches before the load reaches its peak.
warmup: 60s
duration: 60s
writes:
  rate: [{at: -30s, rate: 1000}, {at: -10s, rate: 8000}]
reads:
  rate: [{at: -60s, rate: 5000}, {at: -40s, rate: 20000}]
  readers: 20000
  viewSkew: 1.2
  pageDepth: {type: pareto, min: 1, alpha: 6, max: 10}
freshness: {rate: 100}
events:
  - {at: 30s, duration: 10s, hotPost: {author: celebrity, likes: 1000, replies: 20, reads: 500}}
checks: {convergenceTimeout: 2m}
history: {accountFraction: 0.005, readFraction: 0.05}
windows:
  - {name: all, from: 0s, to: 60s, healthy: true}
thresholds:
  - {figure: freshness.p99, max: 2s}
  - {figure: freshness.popular.p99, max: 2s}
  - {figure: freshness.delete.p99, max: 2s}
  - {figure: write.rate, min: 7850}
  - {figure: read.rate, min: 19800}
  - {figure: write.failure_ratio, max: 0.0001}
  - {figure: read.failure_ratio, max: 0.0001}
