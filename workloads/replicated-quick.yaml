# Faults of replicated hosts and a replicated directory, at a size for CI.
name: replicated-quick
seed: 3
topology: {hosts: 1, hostReplicas: 3, directoryReplicas: 3, relays: 1, views: 1}
population:
  classes:
    - {name: person, count: 100, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 2s
duration: 24s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
randomFaults:
  from: 1s
  to: 23s
  meanGap: 500ms
  choices:
    - {kind: kill, duration: 1500ms, target: host-*, member: leader}
    - {kind: kill, duration: 1500ms, target: directory-*, member: leader}
    - {kind: pause, duration: 1500ms, target: host-*, member: leader}
    - {kind: partition, duration: 1500ms, target: host-*, member: leader}
    - {kind: partition, duration: 1500ms, target: directory-*, member: leader}
    - {kind: delay, duration: 1500ms, delay: 75ms, target: host-*, member: follower}
    - {kind: oldDisk, age: 2s, target: host-*}
    - {kind: emptyDisk, target: host-*}
    - {kind: emptyDisk, target: directory-*}
    - {kind: rollingRestart, duration: 2s, target: host-*}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
