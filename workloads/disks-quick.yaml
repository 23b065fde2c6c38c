# Relays and views that return with an old or an empty disk, or are paused or cut off, at a size for CI.
name: disks-quick
seed: 5
topology: {hosts: 2, relays: 2, views: 2}
population:
  classes:
    - {name: person, count: 150, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 2s
duration: 12s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: oldDisk, at: 1s, age: 2s, target: relay-0}
  - {kind: oldDisk, at: 3s, age: 3s, target: view-0}
  - {kind: emptyDisk, at: 4s, target: relay-1}
  - {kind: emptyDisk, at: 6s, target: view-1}
  - {kind: pause, at: 7s, duration: 1s, target: view-0}
  - {kind: partition, at: 9s, duration: 1500ms, target: directory-a}
  - {kind: partition, at: 10s, duration: 1s, target: host-0-a}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
