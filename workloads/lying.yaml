# A relay, a host and the directory lie under load. One lying relay of two must not delay the views.
name: lying
seed: 10
topology:
  hosts: 10
  relays: 2
  views: 2
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  classes:
    - name: person
      count: 50000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 5s
duration: 2m
writes: {rate: 4000}
reads: {rate: 8000}
freshness: {timeout: 2m}
faults:
  - {kind: lyingRelay, at: 10s, duration: 20s, target: relay-0, fraction: 0.05, lies: [forge, alter, merge, corrupt, drop, reorder, account, sync]}
  - {kind: lyingRelay, at: 40s, duration: 20s, target: relay-*, all: true, fraction: 0.01, lies: [forge, alter, merge, corrupt, drop, reorder, account, sync]}
  - {kind: withhold, at: 70s, duration: 10s, fraction: 0.01}
  - {kind: lyingHost, at: 70s, duration: 15s, target: host-1-a, lies: [truncate, wrongSignature, stall]}
  - {kind: lyingDirectory, at: 95s, duration: 5s, target: directory-a, lies: [invalidOperation]}
  - {kind: lyingDirectory, at: 105s, duration: 5s, target: directory-a, lies: [oldState]}
windows:
  - {name: oneLiar, from: 0s, to: 38s, healthy: true}
  - {name: twoLiars, from: 40s, to: 65s}
thresholds:
  - {figure: freshness.p99, window: oneLiar, max: 2s}
  - {figure: freshness.failed, max: 0}
