# The three failures from several load generators, on the network of failures-quick-topology.yaml, at a size for CI.
name: failures-quick
seed: 12
preferLeaders: true
population:
  classes:
    - {name: spammer, count: 4, posts: 800, followers: 20}
    - {name: celebrity, host: 2, followers: 190, posts: 50, popularity: 100}
    - {name: person, count: 100, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
    - {name: lurker, count: 100, follows: 3, likes: 1, popularity: 0}
warmup: 2s
duration: 10s
requestTimeout: 20s
writes: {rate: 60, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
events:
  - {at: 3s, duration: 4s, purge: {class: spammer, mode: random, rate: 500}}
faults:
  - {kind: migrate, at: 1s, duration: 6s, class: celebrity, toHost: 1, stale: true}
  - {kind: withhold, at: 2s, duration: 4s, fraction: 0.1}
  - {kind: replay, at: 4s, age: 6s, target: relay-0}
checks: {deepFraction: 1, viewsPerAccount: 1, allViewsTime: 2m}
history: {accountFraction: 0.5, readFraction: 1}
thresholds:
  - {figure: migration.failed, max: 0}
  - {figure: repair.failed, max: 0}
  - {figure: purge.failed, max: 0}
  - {figure: repositories_damaged, min: 21}
  - {figure: repair_fetches_per_view, min: 1}
  - {figure: heads_compared, min: 410, max: 410}
  - {figure: events_replayed, min: 1}
