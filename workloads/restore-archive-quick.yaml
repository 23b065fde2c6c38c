# A host group loses every disk, and returns from its archive alone.
name: restore-archive-quick
seed: 29
topology: {hosts: 1, hostReplicas: 3, relays: 2, views: 1}
population:
  classes:
    - {name: deactivated, followers: 30, posts: 5, popularity: 20}
    - {name: takendown, followers: 30, posts: 5, popularity: 20}
    - {name: deleted, followers: 30, posts: 5, popularity: 20}
    - {name: reactivated, followers: 30, posts: 5, popularity: 20}
    - {name: person, count: 60, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 8s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: changeStatus, at: 1500ms, class: deactivated, statuses: [deactivated, active, deactivated]}
  - {kind: changeStatus, at: 1500ms, class: takendown, statuses: [takendown]}
  - {kind: changeStatus, at: 1500ms, class: deleted, statuses: [deleted]}
  - {kind: changeStatus, at: 1500ms, class: reactivated, statuses: [deactivated, active]}
  - {kind: restore, at: 3s, fromArchive: true, target: host-0-a}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
