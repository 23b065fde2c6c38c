# Accounts are hidden and reactivated, and then post at once, on a host that is 20 ms from the relay and the views.
name: status-changes-quick
seed: 25
topology:
  hosts: 1
  relays: 1
  views: 2
  services: {view-1: {partitions: 2}}
population:
  classes:
    - {name: deactivating, count: 2, followers: 30, posts: 5, popularity: 20}
    - {name: moderated, followers: 30, posts: 5, popularity: 20}
    - {name: person, count: 60, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 6s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
subscribers: {perView: 1}
faults:
  - {kind: delay, duration: 6s, delay: 10ms, target: host-0-a}
  - {kind: changeStatus, duration: 5s, class: deactivating, statuses: [deactivated, active]}
  - {kind: changeStatus, duration: 5s, class: moderated, statuses: [takendown, active, deactivated, active]}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
