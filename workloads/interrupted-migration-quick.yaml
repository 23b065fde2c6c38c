# While the request that publishes a move is delayed, one user aborts the migration, and another reactivates the account
# on its old host.
name: interrupted-migration-quick
seed: 26
topology: {hosts: 2, relays: 1, views: 1}
population:
  classes:
    - {name: aborting, host: 0, followers: 30, posts: 5, popularity: 20}
    - {name: reactivating, host: 0, followers: 30, posts: 5, popularity: 20}
    - {name: person, count: 60, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 5s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: migrate, duration: 4s, class: aborting, toHost: 1, interruption: abort}
  - {kind: migrate, duration: 4s, class: reactivating, toHost: 1, interruption: reactivate}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
