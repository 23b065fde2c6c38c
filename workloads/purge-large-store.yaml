# Half of the store of purge-random.yaml, on one view with four processors of its own: the brief's purge beside a light load.
#   MUMBLE=$PWD/mumble PINNED_ROLE=view PINNED_CPUS=0-3 taskset -c 4-11 ./mumble bench --binary scripts/pinned-node --workload THIS_FILE
name: purge-large-store
seed: 9
topology:
  hosts: 2
  relays: 2
  views: 1
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 1GiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB]
population:
  classes:
    - {name: spammer, count: 30, posts: 50000, follows: 20, popularity: 20}
    - name: person
      count: 25000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 10s
duration: 50s
writes: {rate: 2000}
reads: {rate: 2000, readers: 4000, minRevFraction: 0}
freshness: {timeout: 60s, rate: 10}
events:
  - {at: 8s, duration: 29s, purge: {class: spammer, mode: random, rate: 50000}}
checks: {listingFraction: 0.005, convergenceTimeout: 90s}
windows:
  - {name: before, from: 0s, to: 7s}
  - {name: purge, from: 8s, to: 37s}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: purge.p99, max: 2s}
  - {figure: freshness.p99, window: purge, max: 2s}
  - {figure: read.p99, window: purge, max: 20ms, factor: 2, baselineWindow: before}
