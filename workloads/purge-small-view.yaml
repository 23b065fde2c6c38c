# Give the view two processors of its own. It receives about three times the deletes that it can apply beside its reads.
name: purge-small-view
seed: 8
topology: {hosts: 2, relays: 2, views: 1, args: {view: [--cache-bytes, 1GiB, --compress, all]}}
population:
  classes:
    - {name: spammer, count: 60, posts: 10000, popularity: 1}
    - {name: person, count: 3000, follows: {type: lognormal, mean: 100, sigma: 1, max: 2000}, posts: 10, likes: 10, popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}}
warmup: 6s
duration: 40s
writes: {rate: 2500}
reads: {rate: [{at: -6s, rate: 300}, {at: -2s, rate: 2500}], readers: 1000, compression: true, minRevFraction: 0}
freshness: {timeout: 60s, rate: 20}
events:
  - {at: 8s, duration: 20s, purge: {class: spammer, mode: contiguous, rate: 30000}}
checks: {listingFraction: 0.02, convergenceTimeout: 60s}
windows:
  - {name: before, from: 0s, to: 7s}
  - {name: purge, from: 8s, to: 28s}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: freshness.p99, max: 2s}
