# The four kinds of spam purge, at a size for CI.
name: purge-quick
seed: 9
topology: {hosts: 2, relays: 2, views: 2}
population:
  classes:
    - {name: contiguous, count: 2, posts: 600, followers: 20}
    - {name: random, count: 2, posts: 600, followers: 20}
    - {name: single, count: 5, posts: 40, followers: 5}
    - {name: takedown, count: 10, posts: 20, follows: 10, likes: 10, followers: 5}
    - {name: person, count: 150, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 9s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
events:
  - {at: 0s, duration: 2s, purge: {class: contiguous, mode: contiguous, rate: 500}}
  - {at: 2s, duration: 2s, purge: {class: random, mode: random, rate: 500}}
  - {at: 4s, duration: 2s, purge: {class: single, mode: single, rate: 80}}
  - {at: 6s, duration: 2s, purge: {class: takedown, mode: takedown, rate: 90}}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
thresholds:
  - {figure: purge.failed, max: 0}
  - {figure: purge_records, min: 2340}
