# Faults of replicated hosts and a replicated directory under load: about 45 in three minutes.
name: replicated
seed: 3
topology:
  hosts: 2
  relays: 2
  views: 2
  hostReplicas: 3
  directoryReplicas: 3
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  classes:
    - name: person
      count: 20000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 5s
duration: 3m
writes: {rate: 2000, hostReadFraction: 0.2}
reads: {rate: 2000, readers: 2000}
freshness: {timeout: 60s}
randomFaults:
  from: 5s
  to: 175s
  meanGap: 2s
  choices:
    - {kind: kill, duration: 2s, target: host-*, member: leader}
    - {kind: kill, duration: 2s, target: directory-*, member: leader}
    - {kind: pause, duration: 2s, target: host-*, member: leader}
    - {kind: partition, duration: 2s, target: host-*, member: leader}
    - {kind: partition, duration: 2s, target: directory-*, member: leader}
    - {kind: delay, duration: 2s, delay: 75ms, target: host-*, member: follower}
    - {kind: oldDisk, age: 5s, target: host-*}
    - {kind: emptyDisk, target: host-*}
    - {kind: emptyDisk, target: directory-*}
    - {kind: rollingRestart, duration: 3s, target: host-*}
history: {accountFraction: 0.05}
