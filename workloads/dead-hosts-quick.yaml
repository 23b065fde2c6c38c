# A host is destroyed, accounts move, and the members and query nodes of a view reboot one at a time, at a size for CI.
name: dead-hosts-quick
seed: 62
topology: {hosts: 3, relays: 1, views: 1, viewPartitions: 1, viewReplicas: 3, viewQueryNodes: 2}
population:
  classes:
    - &person {name: person, count: 120, follows: 10, posts: 3, replies: 1, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
    - {<<: *person, name: mover, count: 8}
    - {<<: *person, name: stranded, count: 12, host: 2}
warmup: 1s
duration: 10s
requestTimeout: 20s
writes: {rate: 60}
reads: {rate: 100, readers: 30}
freshness: {rate: 5, authors: 10, timeout: 60s}
faults:
  - {kind: destroyHost, class: stranded}
  - {kind: migrateClass, at: 1s, duration: 4s, class: mover}
  - {kind: rollingReboot, at: 2s, duration: 4s, target: view-0-indexer-*}
  - {kind: rollingReboot, at: 6s, duration: 2s, target: view-0-query-*}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
thresholds:
  - {figure: migration.failed, max: 0}
  # One mark for the whole view would exceed this on a machine of any speed.
  - {figure: completeness.failure_ratio, max: 0.7}
