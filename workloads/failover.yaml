# The recovery time of single faults at peak write load: the death of each leader and of a follower, and a rolling restart.
name: failover
seed: 4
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
duration: 90s
writes: {rate: 8000}
reads: {rate: 4000, readers: 2000}
faults:
  - {kind: kill, at: 15s, duration: 10s, target: host-0-*, member: follower}
  - {kind: kill, at: 35s, duration: 5s, target: host-0-*, member: leader}
  - {kind: kill, at: 50s, duration: 5s, target: directory-*, member: leader}
  - {kind: rollingRestart, at: 65s, duration: 18s, target: host-0-*}
windows:
  - {name: before, from: 0s, to: 14s, healthy: true}
  - {name: followerDown, from: 15s, to: 25s}
  - {name: hostLeaderDown, from: 34s, to: 45s}
  - {name: directoryLeaderDown, from: 49s, to: 60s}
  - {name: rollingRestart, from: 64s, to: 90s}
thresholds:
  - {figure: write.p99, window: followerDown, max: 0, factor: 2, baselineWindow: before}
  - {figure: write.recovery_ms, max: 3s}
  - {figure: freshness.recovery_ms, max: 3s}
  - {figure: write.failed, window: rollingRestart, max: 0}
