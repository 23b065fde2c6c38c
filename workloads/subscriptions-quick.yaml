# Subscribers of a partitioned view resume at many cursors inside a backlog of large commits. Accounts that need
# several snapshot pages rotate their keys while they write.
name: subscriptions-quick
seed: 27
topology: {hosts: 1, relays: 1, views: 1, viewPartitions: 3, viewQueryNodes: 2}
population:
  classes:
    - {name: rotating, count: 2, posts: 2500, popularity: 0}
    - {name: person, count: 60, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 7s
requestTimeout: 20s
writes: {rate: 30, mix: {like: 9, delete: 1}, operationsPerCommit: {type: uniform, min: 1, max: 200}}
reads: {rate: 20, readers: 10, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
subscribers: {perView: 3, offlineTime: 1s}
faults:
  - {kind: rotateKey, at: 1s, duration: 5s, class: rotating}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
