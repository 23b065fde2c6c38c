# What one machine would hold stops for 12 s: a relay, the other relay's mirror, the member at each host's URL, and the leader of every partition.
name: machine-pause
seed: 33
topology: {hosts: 2, hostReplicas: 3, relays: 2, relayMirrors: 1, views: 1, viewPartitions: 2, viewReplicas: 3}
population:
  classes:
    - {name: person, count: 300, follows: 10, posts: 3}
warmup: 3s
duration: 18s
writes: {rate: 200}
reads: {rate: 200}
faults:
  - {kind: pause, at: 3s, duration: 12s, target: relay-0}
  - {kind: pause, at: 3s, duration: 12s, target: relay-1-mirror-0}
  - {kind: pause, at: 3s, duration: 12s, target: host-*-a, all: true}
  - {kind: pause, at: 3s, duration: 12s, target: view-0-indexer-*, member: leader, all: true}
windows:
  - {name: paused, from: 9s, to: 12s}
thresholds:
  - {figure: freshness.p50, window: paused, max: 2s}
