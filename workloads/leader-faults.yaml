# The slowest request, those in flight included, while the leader of a host, the directory and an indexer is killed, is
# paused and has its disk blocked. Clients retry, and rotate over the members.
name: leader-faults
seed: 41
topology:
  hosts: 2
  relays: 1
  views: 1
  hostReplicas: 3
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
    - {name: rotating, count: 2, host: 1, popularity: 0}
warmup: 5s
duration: 95s
writes: {rate: 8000}
reads: {rate: 4000, readers: 2000}
faults:
  - {kind: kill, at: 5s, duration: 3s, target: host-0-*, member: leader}
  - {kind: pause, at: 15s, duration: 3s, target: host-0-*, member: leader}
  - {kind: blockedDisk, at: 25s, duration: 7s, target: host-0-*, member: leader}
  - {kind: kill, at: 35s, duration: 3s, target: directory-*, member: leader}
  - {kind: pause, at: 45s, duration: 3s, target: directory-*, member: leader}
  - {kind: blockedDisk, at: 55s, duration: 7s, target: directory-*, member: leader}
  - {kind: rotateKey, at: 34s, duration: 29s, class: rotating}
  - {kind: kill, at: 65s, duration: 3s, target: view-0-indexer-*, member: leader}
  - {kind: pause, at: 75s, duration: 3s, target: view-0-indexer-*, member: leader}
  - {kind: blockedDisk, at: 85s, duration: 7s, target: view-0-indexer-*, member: leader}
windows:
  - {name: before, from: 0s, to: 4s, healthy: true}
  - {name: hostKill, from: 4s, to: 14s}
  - {name: hostPause, from: 14s, to: 24s}
  - {name: hostBlockedDisk, from: 24s, to: 34s}
  - {name: directoryKill, from: 34s, to: 44s}
  - {name: directoryPause, from: 44s, to: 54s}
  - {name: directoryBlockedDisk, from: 54s, to: 64s}
  - {name: indexerKill, from: 64s, to: 74s}
  - {name: indexerPause, from: 74s, to: 84s}
  - {name: indexerBlockedDisk, from: 84s, to: 94s}
thresholds:
  - {figure: write.failed, max: 0}
  - {figure: read.failed, max: 0}
  - {figure: write.max, window: hostKill, max: 300ms}
  - {figure: read.max, window: hostKill, max: 300ms}
  - {figure: write.max, window: hostPause, max: 1s}
  - {figure: read.max, window: hostPause, max: 1s}
  - {figure: write.max, window: hostBlockedDisk, max: 2s}
  - {figure: read.max, window: hostBlockedDisk, max: 2s}
  - {figure: write.max, window: directoryKill, max: 300ms}
  - {figure: read.max, window: directoryKill, max: 300ms}
  - {figure: write.max, window: directoryPause, max: 1s}
  - {figure: read.max, window: directoryPause, max: 1s}
  - {figure: write.max, window: directoryBlockedDisk, max: 2s}
  - {figure: read.max, window: directoryBlockedDisk, max: 2s}
  - {figure: write.max, window: indexerKill, max: 300ms}
  - {figure: read.max, window: indexerKill, max: 300ms}
  - {figure: write.max, window: indexerPause, max: 1s}
  - {figure: read.max, window: indexerPause, max: 1s}
  - {figure: write.max, window: indexerBlockedDisk, max: 2s}
  - {figure: read.max, window: indexerBlockedDisk, max: 2s}
