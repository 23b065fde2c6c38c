# A relay, a host and the directory lie in every way that the test tools know, at a size for CI.
name: lying-quick
seed: 10
topology: {hosts: 2, relays: 2, views: 2}
population:
  classes:
    - {name: person, count: 200, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 14s
requestTimeout: 20s
writes: {rate: 80, hostReadFraction: 0.2}
reads: {rate: 60, readers: 30, minRevFraction: 0.2}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: lyingRelay, at: 0s, duration: 3s, target: relay-0, fraction: 0.3, lies: [forge, alter, merge, corrupt, drop, reorder, account, sync]}
  - {kind: lyingRelay, at: 4s, duration: 3s, target: relay-*, all: true, fraction: 0.3, lies: [forge, alter, merge, corrupt, drop, reorder, account, sync]}
  - {kind: withhold, at: 5s, duration: 3s, fraction: 0.1}
  - {kind: lyingHost, at: 4s, duration: 6s, target: host-*, all: true, lies: [truncate, wrongSignature, stall]}
  - {kind: lyingDirectory, at: 10s, duration: 2s, target: directory-a, lies: [invalidOperation]}
  - {kind: lyingDirectory, at: 12s, duration: 2s, target: directory-a, lies: [oldState]}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
thresholds:
  - {figure: freshness.failed, max: 0}
