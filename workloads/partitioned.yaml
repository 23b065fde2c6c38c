# Faults of a partitioned, replicated view and of relay mirrors, including a partition that loses every disk.
name: partitioned
seed: 31
topology: {hosts: 2, relays: 2, relayMirrors: 1, views: 1, viewPartitions: 2, viewReplicas: 3, viewQueryNodes: 2}
population:
  classes:
    - {name: person, count: 20000, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 3s
duration: 2m
writes: {rate: 2000}
reads: {rate: 4000, minRevFraction: 0.1}
freshness: {timeout: 60s}
randomFaults:
  from: 1s
  to: 110s
  meanGap: 1s
  choices:
    - {kind: kill, duration: 1s, target: view-0-indexer-*, member: leader}
    - {kind: pause, duration: 3s, target: view-0-indexer-*, member: leader}
    - {kind: partition, duration: 3s, target: view-0-indexer-*, member: leader}
    - {kind: oldDisk, age: 3s, target: view-0-indexer-*}
    - {kind: emptyDisk, target: view-0-indexer-*}
    - {kind: kill, duration: 1s, target: view-0-query-*}
    - {kind: partition, duration: 2s, target: view-0-query-*}
    - {kind: emptyDisk, target: relay-*}
    - {kind: oldDisk, age: 3s, target: "relay-?"}
    - {kind: kill, duration: 1s, target: relay-*-mirror-*}
    - {kind: emptyDisk, target: view-0-indexer-1-*, all: true}
checks: {deepFraction: 0.05}
