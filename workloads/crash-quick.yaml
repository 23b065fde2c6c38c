# SIGKILL of every role under load, at a size for CI. No acknowledged write may be lost, and every view must converge.
name: crash-quick
seed: 2
topology: {hosts: 2, relays: 2, views: 2}
population:
  classes:
    - {name: person, count: 150, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 10s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: kill, at: 1s, duration: 300ms, target: host-0-a}
  - {kind: kill, at: 2500ms, duration: 300ms, target: relay-*, all: true}
  - {kind: kill, at: 4s, duration: 300ms, target: view-0}
  - {kind: kill, at: 5500ms, duration: 300ms, target: directory-a}
  - {kind: kill, at: 8s, target: "*", all: true}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
