# Realistic readers beside the peak write rate, on one machine with 32 cores, 64 GiB and 40 GB of free disk.
# The disk limits it to a sixth of the accounts and a tenth of the readers of readers-large.yaml. To give the query node 4 processors:
#   MUMBLE=$PWD/mumble PINNED_ROLE=view PINNED_CPUS=0-3 taskset -c 4-31 ./mumble bench synthetic --binary scripts/pinned-node \
#       --workload workloads/synthetic/readers.yaml --data-dir run
name: synthetic-readers
seed: 2
topology:
  hosts: 4
  relays: 1
  viewPartitions: 4
  viewQueryNodes: 1
  args:
    indexer: [--cache-bytes, 1536MiB, --app, following]
    view: [--cache-bytes, 20GiB, --compress, all, --app, following]
dataset:
  accounts: 5000000
  meanFollows: 1
  followers: 1330000
  popularPosts: 300
  avatarFraction: 0.9
  readers: {count: 100000, follows: {type: lognormal, mean: 400, sigma: 1.1, max: 20000}, massFollowers: 5, massFollows: 50000}
backfillTimeout: 30m
warmup: 70s
duration: 80s
convergenceTimeout: 3m
writeRate: [{at: -20s, rate: 2000}, {at: -10s, rate: 8000}]
readRate: [{at: -70s, rate: 500}, {at: -10s, rate: 8000}, {at: 60s, rate: 8000}, {at: 60s, rate: 0}]
probeRate: 20
reads:
  mix: {
    getTimeline: 40, getPostThread: 18, getProfile: 15, getAuthorFeed: 12, getPosts: 6,
    getLikes: 2, getProfiles: 2, getFollows: 2, getFollowers: 2, getRepostedBy: 1,
  }
  activity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
  arrivalRate: [{at: -15s, rate: 1650}, {at: -10s, rate: 50}, {at: 60s, rate: 50}, {at: 60s, rate: 0}]
  massFollowerFraction: 0.0002
  writerFraction: 0.3
  authenticatedFraction: 0.9
  pageDepth: {type: pareto, min: 1, alpha: 2.1, max: 60}
  pageSize: {type: pareto, min: 30, alpha: 4, max: 100}
  minRevFraction: 0.06
  recentFraction: 0.7
  compression: true
  deepFraction: 0.002
checkedAccounts: 6000
recordedAccounts: 400
windows:
  - {name: reads, from: 0s, to: 60s, healthy: true, baselineWindow: writes}
  - {name: writes, from: 65s, to: 80s}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: read.p99, window: reads, max: 20ms}
  - {figure: freshness.p99, window: reads, max: 250ms}
