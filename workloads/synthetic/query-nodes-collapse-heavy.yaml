# query-nodes-collapse.yaml with 30 query nodes and 1.6 times the reads, which saturates the partitions of a faster machine too. Run it in the same way.
name: query-nodes-collapse-heavy
seed: 3
topology:
  hosts: 2
  relays: 1
  viewPartitions: 8
  viewQueryNodes: 30
  args:
    indexer: [--cache-bytes, 256MiB, --app, following]
    view: [--cache-bytes, 2GiB, --compress, all, --app, following]
dataset:
  accounts: 30000
  meanFollows: 3
  followers: 8000
  popularPosts: 300
  avatarFraction: 0.9
  readers: {count: 4000, follows: {type: lognormal, mean: 100, sigma: 1.1, max: 5000}}
backfillTimeout: 5m
warmup: 5s
duration: 25s
convergenceTimeout: 1m
writeRate: 200
readRate: [{at: -5s, rate: 100}, {at: 0s, rate: 3200}]
probeRate: 2
reads:
  mix: {
    getTimeline: 40, getPostThread: 18, getProfile: 15, getAuthorFeed: 12, getPosts: 6,
    getLikes: 2, getProfiles: 2, getFollows: 2, getFollowers: 2, getRepostedBy: 1,
  }
  activity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
  arrivalRate: 200
  writerFraction: 0.3
  authenticatedFraction: 0.9
  pageDepth: {type: pareto, min: 1, alpha: 2.1, max: 60}
  pageSize: {type: pareto, min: 30, alpha: 4, max: 100}
  recentFraction: 0.7
  compression: true
  deepFraction: 0.01
checkedAccounts: 200
recordedAccounts: 100
windows:
  - {name: cold, from: 0s, to: 10s}
  - {name: later, from: 15s, to: 25s}
thresholds:
  - {figure: read.failure_ratio, window: later, max: 0.0001}
