# Replay, migration with a stale host and a purge together with crashes, on a partitioned view, at a size for CI.
name: combined-quick
seed: 11
topology:
  hosts: 3
  relays: 2
  views: 2
  services: {view-1: {partitions: 2, queryNodes: 2}}
population:
  classes:
    - {name: celebrity, host: 2, followers: 190, posts: 50, popularity: 100}
    - {name: spammer, count: 2, posts: 1200, followers: 20}
    - {name: person, count: 200, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 2s
duration: 14s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
events:
  - {at: 3s, duration: 4s, purge: {class: spammer, mode: random, rate: 500}}
faults:
  - {kind: migrate, at: 1s, duration: 10s, class: celebrity, toHost: 1, stale: true}
  - {kind: withhold, at: 2s, duration: 4s, fraction: 0.1}
  - {kind: replay, at: 4s, age: 6s, target: relay-0}
  - {kind: lyingRelay, at: 6s, duration: 4s, target: relay-1, fraction: 0.3, lies: [forge, alter, merge, corrupt, drop, reorder, account, sync]}
  - {kind: kill, at: 5s, duration: 300ms, target: view-0}
  - {kind: kill, at: 6s, duration: 300ms, target: host-0-a}
  - {kind: kill, at: 7s, duration: 300ms, target: view-1-indexer-*}
  - {kind: kill, at: 8s, duration: 300ms, target: relay-0}
  - {kind: kill, at: 9s, duration: 300ms, target: view-1-query-*}
  - {kind: kill, at: 12s, duration: 300ms, target: directory-a}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
