# A view starts from an old disk while the host and the relay are down. The host returns first.
name: old-view-disk-quick
seed: 24
topology: {hosts: 1, relays: 1, views: 1}
population:
  classes:
    - {name: person, count: 60, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 10s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: kill, at: 2s, duration: 6s, target: host-0-a}
  - {kind: kill, at: 2500ms, duration: 6500ms, target: relay-0}
  - {kind: oldDisk, at: 3s, age: 4s, target: view-0}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
