# One view of 30 million accounts, for `mumble bench synthetic` on 48 machines: 12 generators, 32 partitions and
# 4 query nodes. The first three generators, which also run the directory and the relays, and the query nodes have
# 8 cores and 32 GiB. The others have 4 cores, 16 GiB and 15 GB of disk.
name: synthetic-large
seed: 1
topology:
  hosts: 12
  relays: 2
  viewPartitions: 32
  viewQueryNodes: 4
  basePort: 4000
  args:
    indexer: [--cache-bytes, 5GiB, --app, following]
    view: [--cache-bytes, 12GiB, --app, following]
  placement:
    - {nodes: ["directory-*", "host-*", "relay-*"], machines: 12}
    - {nodes: ["view-0-indexer-*"], machines: 32}
    - {nodes: ["view-0-query-*"], machines: 4}
dataset: {accounts: 30000000, meanFollows: 60, followers: 8000000}
backfillTimeout: 25m
warmup: 30s
duration: 120s
convergenceTimeout: 3m
writeRate: 8000
readRate: [{at: -30s, rate: 200}, {at: -5s, rate: 4000}]
probeRate: 100
readers: 10000
damage: {at: 30s, duration: 15s, repositories: 600000}
migrationAt: 105s
checkedAccounts: 60000
recordedAccounts: 1500
windows:
  - {name: healthy, from: 0s, to: 30s, healthy: true}
  - {name: repair, from: 30s, to: 90s}
  - {name: migration, from: 100s, to: 120s}
thresholds:
  - {figure: freshness.p99, window: healthy, max: 2s}
  - {figure: repair_all_ms, max: 60s}
  - {figure: fetches_of_undamaged_repositories, max: 0}
  - {figure: migration.first_post.max, max: 2s}
