# A million realistic readers among 30 million accounts, in steps up to about 250,000 reads/s with their later pages.
# For `mumble bench synthetic` on 24 machines of 8 cores and 32 GiB: 12 generators, 8 partitions with 40 GB of disk each, and 4 query nodes.
name: synthetic-readers-large
seed: 2
topology:
  hosts: 12
  relays: 2
  viewPartitions: 8
  viewQueryNodes: 4
  basePort: 4000
  args:
    indexer: [--cache-bytes, 12GiB, --app, following]
    view: [--cache-bytes, 16GiB, --compress, all, --app, following]
  placement:
    - {nodes: ["directory-*", "host-*", "relay-*"], machines: 12}
    - {nodes: ["view-0-indexer-*"], machines: 8}
    - {nodes: ["view-0-query-*"], machines: 4}
dataset:
  accounts: 30000000
  meanFollows: 1
  followers: 8000000
  popularPosts: 300
  avatarFraction: 0.9
  readers: {count: 1000000, follows: {type: lognormal, mean: 400, sigma: 1.1, max: 20000}, massFollowers: 5, massFollows: 50000}
backfillTimeout: 45m
warmup: 210s
duration: 200s
convergenceTimeout: 3m
writeRate: [{at: -20s, rate: 2000}, {at: -10s, rate: 8000}]
readRate: [
  {at: -210s, rate: 1000}, {at: -10s, rate: 20000}, {at: 50s, rate: 20000}, {at: 60s, rate: 60000}, {at: 110s, rate: 60000},
  {at: 120s, rate: 180000}, {at: 180s, rate: 180000}, {at: 180s, rate: 0},
]
probeRate: 100
reads:
  mix: {
    getTimeline: 40, getPostThread: 18, getProfile: 15, getAuthorFeed: 12, getPosts: 6,
    getLikes: 2, getProfiles: 2, getFollows: 2, getFollowers: 2, getRepostedBy: 1,
  }
  activity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
  arrivalRate: [{at: -15s, rate: 4900}, {at: -10s, rate: 100}, {at: 180s, rate: 100}, {at: 180s, rate: 0}]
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
  - {name: low, from: 0s, to: 50s, healthy: true, baselineWindow: writes}
  - {name: medium, from: 60s, to: 110s, baselineWindow: writes}
  - {name: peak, from: 120s, to: 180s, baselineWindow: writes}
  - {name: writes, from: 185s, to: 200s}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: read.p99, window: peak, max: 20ms}
  - {figure: freshness.p99, window: peak, max: 250ms}
