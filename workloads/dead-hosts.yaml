# At 8,000 commits/s with reads, 2 of 40 hosts are destroyed, 5 accounts move each second, and the query nodes and
# the members of a partitioned view reboot one at a time.
name: dead-hosts
seed: 61
topology:
  hosts: 40
  relays: 2
  views: 1
  viewPartitions: 2
  viewReplicas: 3
  viewQueryNodes: 2
  args:
    host: [--retention-bytes, 256MiB, --cache-bytes, 128MiB]
    relay: [--retention-bytes, 2GiB]
population:
  hostSkew: 1
  classes:
    - &person
      name: person
      count: 37700
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      replies: {type: exponential, mean: 2}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      reposts: {type: exponential, mean: 2}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
      readActivity: {type: lognormal, mean: 1, sigma: 1}
    - {<<: *person, name: mover, count: 300}
    - {<<: *person, name: stranded-first, count: 1000, host: 38}
    - {<<: *person, name: stranded-second, count: 1000, host: 39}
warmup: 20s
duration: 70s
writes:
  rate: [{at: -15s, rate: 1000}, {at: -5s, rate: 8000}]
reads:
  rate: [{at: -20s, rate: 1000}, {at: -10s, rate: 4000}]
  readers: 5000
  pageDepth: {type: pareto, min: 1, alpha: 6, max: 10}
freshness: {rate: 20}
faults:
  - {kind: destroyHost, at: 1s, class: stranded-first}
  - {kind: destroyHost, at: 6s, class: stranded-second}
  - {kind: migrateClass, at: 5s, duration: 60s, class: mover}
  - {kind: rollingReboot, at: 12s, duration: 15s, target: view-0-indexer-0-*}
  - {kind: rollingReboot, at: 28s, duration: 15s, target: view-0-indexer-1-*}
  - {kind: rollingReboot, at: 45s, duration: 20s, target: view-0-query-*}
checks: {convergenceTimeout: 2m, deepFraction: 0.1}
history: {accountFraction: 0.005, readFraction: 0.05}
thresholds:
  - {figure: read.failed, max: 0}
  - {figure: completeness.failure_ratio, max: 0.01}
  - {figure: migration.failed, max: 0}
  - {figure: write.rate, min: 7850}
