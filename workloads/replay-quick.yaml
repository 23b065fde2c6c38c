# A relay replays its stream while 10% of the repositories lose commits on both relays, at a size for CI.
name: replay-quick
seed: 6
topology: {hosts: 2, relays: 2, views: 2}
population:
  classes:
    - {name: person, count: 400, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 3s
duration: 8s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: withhold, at: 1s, duration: 3s, fraction: 0.1}
  - {kind: replay, at: 3s, age: 6s, target: relay-0}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
thresholds:
  # A quarter of the 40 lose a create and its delete, which leaves the tree unchanged and needs no content.
  - {figure: repositories_fetched, min: 30}
  - {figure: freshness.failed, max: 0}
