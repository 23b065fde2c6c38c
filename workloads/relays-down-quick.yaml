# Every relay is down, and the views must keep converging from the hosts, at a size for CI.
name: relays-down-quick
seed: 7
topology: {hosts: 2, relays: 2, views: 2}
population:
  classes:
    - {name: person, count: 150, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 20s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 2, authors: 10, timeout: 60s}
faults:
  - {kind: kill, at: 0s, duration: 20s, target: relay-*, all: true}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
thresholds:
  - {figure: freshness.failed, max: 0}
  - {figure: converged_without_relays, min: 1}
