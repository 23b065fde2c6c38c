# overload.yaml with the accounts and readers of ../active-readers.yaml.
name: overload-active-readers
seed: 41
preferLeaders: true
population:
  hostSkew: 1
  classes:
    - {name: batch-spammer, count: 1200, posts: 1000, popularity: 1}
    - {name: single-spammer, count: 1200, posts: 850, popularity: 1}
    - {name: celebrity, count: 10, followers: 9000, posts: 3000, popularity: 20000, writeActivity: 5}
    - {name: mass-follower, count: 5, follows: 30000, posts: 5, readActivity: 25}
    - name: heavy
      count: 700
      follows: {type: lognormal, mean: 1100, sigma: 1, max: 15000}
      posts: 180
      replies: 110
      likes: 800
      reposts: 160
      popularity: 2500
      writeActivity: {type: lognormal, mean: 55, sigma: 1.2}
      readActivity: 33
    - name: regular
      count: 6000
      follows: {type: lognormal, mean: 300, sigma: 1, max: 8000}
      posts: 18
      replies: 11
      likes: 80
      reposts: 16
      popularity: {type: lognormal, mean: 350, sigma: 1.6}
      writeActivity: {type: lognormal, mean: 7.5, sigma: 1.2}
      readActivity: 9
    - name: occasional
      count: 40000
      follows: {type: lognormal, mean: 35, sigma: 1, max: 2000}
      posts: 2
      likes: 6
      popularity: {type: lognormal, mean: 25, sigma: 1.6}
      writeActivity: 0.3
      readActivity: 0.5
    - {name: importer, count: 300, popularity: 0}
warmup: 30s
duration: 390s
writes:
  rate: [{at: 20s, rate: 8000}, {at: 20s, rate: 24000}, {at: 25s, rate: 24000}, {at: 25s, rate: 8000}]
reads:
  rate: [{at: -30s, rate: 2000}, {at: -10s, rate: 13000}] # About 15,000 with their later pages.
  readers: 12000
  compression: true
  authenticatedFraction: 0.9
  pageDepth: {type: pareto, min: 1, alpha: 2.1, max: 60}
  pageSize: {type: pareto, min: 30, alpha: 4, max: 100}
  minRevFraction: 0 # NotYet is a correct answer during a fault, but would count as a failure.
freshness: {timeout: 1m}
events:
  - {at: 45s, duration: 20s, purge: {class: batch-spammer, mode: random, rate: 50000}}
  - {at: 85s, duration: 20s, purge: {class: single-spammer, mode: single, rate: 50000}}
  - {at: 170s, duration: 20s, import: {class: importer, rate: 50000}}
faults:
  - {kind: withhold, at: 130s, duration: 15s, fraction: 0.02}
  - {kind: replay, at: 135s, age: 70s, target: relay-0}
notes:
  - {at: 210s, text: "Outage of 30 s: the three members of the directory"}
  - {at: 270s, text: "Outage of 30 s: relay-1, relay-2 and their lying relays, which are both sources of view-1"}
  - {at: 330s, text: "Outage of 30 s: the three members of host-0"}
checks: {convergenceTimeout: 2m, listingFraction: 0.02}
history: {accountFraction: 0.005}
windows:
  - {name: before, from: 0s, to: 19s, healthy: true}
  - {name: burst, from: 20s, to: 30s}
  - {name: after-burst, from: 30s, to: 44s}
  - {name: batched-purge, from: 45s, to: 65s}
  - {name: after-batched-purge, from: 70s, to: 84s}
  - {name: single-purge, from: 85s, to: 105s}
  - {name: after-single-purge, from: 110s, to: 129s}
  - {name: replay, from: 130s, to: 170s}
  - {name: import, from: 170s, to: 208s}
  - {name: directory-outage, from: 210s, to: 245s}
  - {name: after-directory-outage, from: 245s, to: 268s}
  - {name: relay-outage, from: 270s, to: 328s, affected: [view-1]}
  - {name: host-outage, from: 329s, to: 365s, affected: [host-0]}
  - {name: after-host-outage, from: 365s, to: 390s}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: freshness.p99, window: after-burst, max: 2s}
  - {figure: freshness.p99, window: batched-purge, max: 2s}
  - {figure: freshness.p99, window: single-purge, max: 2s}
  - {figure: freshness.p99, window: replay, max: 2s}
  - {figure: freshness.p99, window: import, max: 2s}
  - {figure: freshness_unaffected.p99, window: relay-outage, max: 2s}
  - {figure: freshness_unaffected.p99, window: host-outage, max: 2s}
  - {figure: write_purge.failure_ratio, max: 0.0001}
  - {figure: purge_records_per_second, min: 98000} # The sum of both purges.
  - {figure: purge.p99, window: batched-purge, max: 2s}
  - {figure: read.p99, window: batched-purge, max: 0, factor: 2, baselineWindow: before}
  - {figure: read.p99, window: single-purge, max: 0, factor: 2, baselineWindow: before}
  - {figure: write.p99, window: after-burst, max: 100ms, factor: 2, baselineWindow: before}
  - {figure: write.p99, window: after-batched-purge, max: 100ms, factor: 2, baselineWindow: before}
  - {figure: write.p99, window: after-single-purge, max: 100ms, factor: 2, baselineWindow: before}
  - {figure: write.p99, window: after-directory-outage, max: 100ms, factor: 2, baselineWindow: before}
  - {figure: write.p99, window: after-host-outage, max: 100ms, factor: 2, baselineWindow: before}
  - {figure: repair_fetches_per_view, max: 1087} # 1.1 times the 988 damaged repositories.
