# leader-faults.yaml for the leader of a relay with three members.
name: relay-leader-faults
seed: 41
topology:
  hosts: 2
  relays: 1
  views: 1
  hostReplicas: 3
  relayReplicas: 3
  directoryReplicas: 3
  viewPartitions: 1
  viewReplicas: 3
  viewQueryNodes: 1
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
population:
  hostSkew: 1
  classes:
    - name: person
      count: 20000
      follows: {type: lognormal, mean: 30, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 3, sigma: 1, max: 2000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 5s
duration: 35s
writes: {rate: 8000}
reads: {rate: 4000, readers: 2000}
faults:
  - {kind: kill, at: 5s, duration: 3s, target: relay-0-*, member: leader}
  - {kind: pause, at: 15s, duration: 3s, target: relay-0-*, member: leader}
  - {kind: blockedDisk, at: 25s, duration: 7s, target: relay-0-*, member: leader}
windows:
  - {name: before, from: 0s, to: 4s, healthy: true}
  - {name: relayKill, from: 4s, to: 14s}
  - {name: relayPause, from: 14s, to: 24s}
  - {name: relayBlockedDisk, from: 24s, to: 34s}
thresholds:
  - {figure: write.failed, max: 0}
  - {figure: read.failed, max: 0}
  - {figure: write.max, window: relayKill, max: 300ms}
  - {figure: read.max, window: relayKill, max: 300ms}
  - {figure: write.max, window: relayPause, max: 1s}
  - {figure: read.max, window: relayPause, max: 1s}
  - {figure: write.max, window: relayBlockedDisk, max: 2s}
  - {figure: read.max, window: relayBlockedDisk, max: 2s}
