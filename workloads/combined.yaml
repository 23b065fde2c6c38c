# Replay, migration with a stale host and a purge together with crashes, on a partitioned and replicated view.
name: combined
seed: 11
topology:
  hosts: 10
  relays: 2
  views: 2
  services: {view-1: {partitions: 2, replicas: 3, queryNodes: 2}}
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  classes:
    - {name: celebrity, host: 9, followers: 49000, posts: 2000, popularity: 3000}
    - {name: spammer, count: 31, posts: 50000, follows: 20, popularity: 20}
    - name: person
      count: 50000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 20s
duration: 100s
writes: {rate: 4000}
reads: {rate: 8000}
freshness: {timeout: 2m}
events:
  - {at: 30s, duration: 30s, purge: {class: spammer, mode: contiguous, rate: 50000}}
faults:
  - {kind: migrate, at: 10s, duration: 80s, class: celebrity, toHost: 8, stale: true}
  - {kind: withhold, at: 20s, duration: 30s, fraction: 0.02}
  - {kind: replay, at: 25s, age: 45s, target: relay-0}
randomFaults:
  from: 15s
  to: 90s
  meanGap: 5s
  choices:
    - {kind: kill, duration: 1s, target: "host-[0-7]-*"}
    - {kind: kill, duration: 1s, target: relay-*}
    - {kind: kill, duration: 1s, target: view-0}
    - {kind: kill, duration: 1s, target: view-1-indexer-*, member: leader}
    - {kind: kill, duration: 1s, target: view-1-query-*}
    - {kind: kill, duration: 1s, target: directory-*}
checks: {convergenceTimeout: 5m}
