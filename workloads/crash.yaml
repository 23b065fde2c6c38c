# SIGKILL of every role under load, in a random order and finally all at once.
name: crash
seed: 2
topology:
  hosts: 10
  relays: 3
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
freshness: {timeout: 60s}
randomFaults:
  from: 10s
  to: 90s
  meanGap: 5s
  choices:
    - {kind: kill, duration: 1s, target: host-*}
    - {kind: kill, duration: 1s, target: relay-*}
    - {kind: kill, duration: 1s, target: view-*}
    - {kind: kill, duration: 1s, target: directory-*}
faults:
  - {kind: kill, at: 100s, target: "*", all: true}
windows:
  - {name: before, from: 0s, to: 8s, healthy: true}
