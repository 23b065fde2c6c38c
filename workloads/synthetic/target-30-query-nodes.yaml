# target-wide.yaml with 30 query nodes, and with the same population, rates and thresholds. For `mumble bench synthetic` on 74 machines:
# 24 generators with 6 cores and 24 GiB, and 20 partitions and 30 query nodes with 8 cores and 32 GiB. A partition needs 30 GB of disk.
name: synthetic-target-30-query-nodes
seed: 3
topology:
  hosts: 24
  relays: 2
  viewPartitions: 20
  viewQueryNodes: 30
  basePort: 4000
  args:
    indexer: [--cache-bytes, 6GiB, --app, following]
    view: [--cache-bytes, 12GiB, --compress, all, --app, following]
  placement:
    - {nodes: ["directory-*", "host-*", "relay-*"], machines: 24}
    - {nodes: ["view-0-indexer-*"], machines: 20}
    - {nodes: ["view-0-query-*"], machines: 30}
dataset:
  accounts: 30000000
  meanFollows: 49
  followers: 8000000
  popularPosts: 300
  avatarFraction: 0.9
  readers: {count: 1000000, follows: {type: lognormal, mean: 400, sigma: 1.1, max: 20000}, massFollowers: 5, massFollows: 50000}
backfillTimeout: 45m
warmup: 110s
duration: 220s
convergenceTimeout: 3m
writeRate: [{at: -20s, rate: 2000}, {at: -10s, rate: 8000}]
readRate: [
  {at: -110s, rate: 1000}, {at: -10s, rate: 60000}, {at: 30s, rate: 60000}, {at: 50s, rate: 180000}, {at: 200s, rate: 180000}, {at: 200s, rate: 0},
]
damage: {at: 110s, duration: 15s, repositories: 600000}
migrationAt: 180s
probeRate: 100
reads:
  mix: {
    getTimeline: 40, getPostThread: 18, getProfile: 15, getAuthorFeed: 12, getPosts: 6,
    getLikes: 2, getProfiles: 2, getFollows: 2, getFollowers: 2, getRepostedBy: 1,
  }
  activity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
  arrivalRate: [{at: -15s, rate: 10300}, {at: -10s, rate: 100}, {at: 200s, rate: 100}, {at: 200s, rate: 0}]
  massFollowerFraction: 0.0002
  writerFraction: 0.3
  authenticatedFraction: 0.9
  pageDepth: {type: pareto, min: 1, alpha: 2.1, max: 60}
  pageSize: {type: pareto, min: 30, alpha: 4, max: 100}
  minRevFraction: 0.06
  recentFraction: 0.7
  compression: true
  deepFraction: 0.002
checkedAccounts: 60000
recordedAccounts: 1500
windows:
  - {name: medium, from: 0s, to: 30s, healthy: true, baselineWindow: writes}
  - {name: peak, from: 50s, to: 110s, healthy: true, baselineWindow: writes}
  - {name: repair, from: 110s, to: 170s}
  - {name: migration, from: 175s, to: 200s}
  - {name: writes, from: 205s, to: 220s}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: read.p99, window: peak, max: 50ms}
  - {figure: freshness.p99, window: peak, max: 2s}
  - {figure: read.p99, window: repair, max: 50ms}
  - {figure: freshness.p99, window: repair, max: 2s}
  - {figure: read.p99, window: migration, max: 50ms}
  - {figure: freshness.p99, window: migration, max: 2s}
  - {figure: repair_all_ms, max: 60s}
  - {figure: fetches_of_undamaged_repositories, max: 0}
  - {figure: migration.first_post.max, max: 2s}
