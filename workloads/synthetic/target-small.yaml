# One query node of target.yaml at a quarter of its rates, with all 20 partitions, on one machine. Give the query node two
# processors of its own with scripts/pinned-node.
name: synthetic-target-small
seed: 3
topology:
  hosts: 2
  relays: 1
  viewPartitions: 20
  viewQueryNodes: 1
  args:
    indexer: [--cache-bytes, 256MiB, --app, following]
    view: [--cache-bytes, 3GiB, --compress, all, --app, following]
dataset:
  accounts: 200000
  meanFollows: 3
  followers: 50000
  popularPosts: 300
  avatarFraction: 0.9
  readers: {count: 10000, follows: {type: lognormal, mean: 400, sigma: 1.1, max: 20000}}
backfillTimeout: 10m
warmup: 30s
duration: 35s
convergenceTimeout: 2m
writeRate: [{at: -10s, rate: 500}, {at: -5s, rate: 2000}]
readRate: [{at: -30s, rate: 100}, {at: 0s, rate: 1900}, {at: 10s, rate: 1900}, {at: 15s, rate: 5600}]
probeRate: 10
reads:
  mix: {
    getTimeline: 40, getPostThread: 18, getProfile: 15, getAuthorFeed: 12, getPosts: 6,
    getLikes: 2, getProfiles: 2, getFollows: 2, getFollowers: 2, getRepostedBy: 1,
  }
  activity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
  arrivalRate: [{at: 0s, rate: 330}, {at: 0s, rate: 3}]
  writerFraction: 0.3
  authenticatedFraction: 0.9
  pageDepth: {type: pareto, min: 1, alpha: 2.1, max: 60}
  pageSize: {type: pareto, min: 30, alpha: 4, max: 100}
  minRevFraction: 0.06
  recentFraction: 0.7
  compression: true
  deepFraction: 0.002
checkedAccounts: 1000
recordedAccounts: 200
windows:
  - {name: medium, from: 0s, to: 10s, healthy: true}
  - {name: peak, from: 15s, to: 35s, healthy: true}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: read.p99, window: peak, max: 50ms}
  - {figure: freshness.p99, window: peak, max: 2s}
