# One account moves away from a host that keeps signing, and another from one that cooperates, at a size for CI.
name: migration-quick
seed: 8
topology: {hosts: 3, relays: 2, views: 2}
population:
  classes:
    - {name: celebrity, host: 0, followers: 140, posts: 50, popularity: 100}
    - {name: mover, host: 1, followers: 20, posts: 10, follows: 5, popularity: 20}
    - {name: person, count: 150, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 10s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: migrate, at: 1s, duration: 7s, class: celebrity, toHost: 2, stale: true}
  - {kind: migrate, at: 3s, duration: 3s, class: mover, toHost: 2}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
thresholds:
  - {figure: migration.failed, max: 0}
