# active-readers-3x.yaml with a fifth of the records, for a view on two processors. The reads rise past its capacity, and then to twice that.
#   MUMBLE=$PWD/mumble PINNED_ROLE=view PINNED_CPUS=0-1 taskset -c 2-11 ./mumble bench --binary scripts/pinned-node --workload workloads/active-readers-overload.yaml
name: active-readers-overload
seed: 83
topology:
  hosts: 4
  relays: 2
  views: 1
  args:
    host: [--retention-bytes, 256MiB]
    relay: [--retention-bytes, 1GiB]
    view: [--cache-bytes, 4GiB, --compress, all]
population:
  hostSkew: 1
  classes:
    - {name: celebrity, count: 6, followers: 3000, posts: 3000, popularity: 20000, writeActivity: 5}
    - {name: mass-follower, count: 3, follows: 10000, posts: 5, readActivity: 25}
    - name: heavy
      count: 400
      follows: {type: lognormal, mean: 400, sigma: 1, max: 6000}
      posts: 120
      replies: 70
      likes: 80
      reposts: 40
      popularity: 2500
      writeActivity: {type: lognormal, mean: 55, sigma: 1.2}
      readActivity: 33
    - name: regular
      count: 3500
      follows: {type: lognormal, mean: 100, sigma: 1, max: 3000}
      posts: 18
      replies: 11
      likes: 8
      reposts: 4
      popularity: {type: lognormal, mean: 350, sigma: 1.6}
      writeActivity: {type: lognormal, mean: 7.5, sigma: 1.2}
      readActivity: 9
    - name: occasional
      count: 16000
      follows: {type: lognormal, mean: 12, sigma: 1, max: 1000}
      posts: 2
      popularity: {type: lognormal, mean: 25, sigma: 1.6}
      writeActivity: 0.3
      readActivity: 0.5
warmup: 10s
duration: 65s
writes:
  rate: [{at: -10s, rate: 1200}, {at: -3s, rate: 5500}]
reads:
  rate:
    - {at: -10s, rate: 800}
    - {at: 6s, rate: 1200}
    - {at: 6.1s, rate: 5000}
    - {at: 16s, rate: 5000}
    - {at: 16.1s, rate: 9500}
    - {at: 34s, rate: 9500}
    - {at: 34.1s, rate: 18000}
    - {at: 52s, rate: 18000}
    - {at: 52.1s, rate: 1200}
  readers: 8000
  compression: true
  authenticatedFraction: 0.9
  minRevFraction: 0.06
  pageDepth: {type: pareto, min: 1, alpha: 2.1, max: 60}
  pageSize: {type: pareto, min: 30, alpha: 4, max: 100}
checks: {listingFraction: 0.02}
windows:
  - {name: healthy, from: 0s, to: 6s}
  - {name: near-capacity, from: 6s, to: 16s}
  - {name: above-capacity, from: 16s, to: 34s}
  - {name: twice-capacity, from: 34s, to: 52s}
  - {name: afterwards, from: 55s, to: 65s}
thresholds:
  - {figure: read.failure_ratio, window: healthy, max: 0.0001}
  - {figure: freshness.p99, window: above-capacity, max: 2s}
  - {figure: freshness.p99, window: twice-capacity, max: 2s}
  - {figure: read.failure_ratio, window: afterwards, max: 0.0001}
