# The directory loses its disk and returns from a backup that lacks key rotations.
name: restore-directory-quick
seed: 23
topology: {hosts: 1, relays: 2, views: 1}
population:
  classes:
    - {name: rotating, count: 2, posts: 5, popularity: 0}
    - {name: person, count: 60, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 8s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: rotateKey, at: 1500ms, class: rotating}
  - {kind: restore, at: 3s, age: 4s, target: directory-a}
  - {kind: rotateKey, at: 6s, class: rotating}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
