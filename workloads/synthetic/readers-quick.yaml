# readers.yaml in seconds, on every endpoint, with every response decoded and checked, and without speed thresholds.
name: synthetic-readers-quick
seed: 2
topology:
  hosts: 2
  relays: 1
  viewPartitions: 2
  viewQueryNodes: 1
  args:
    indexer: [--cache-bytes, 64MiB, --app, following, --app, trending, --app, topics]
    view: [--cache-bytes, 128MiB, --compress, all, --app, following, --app, trending, --app, topics]
dataset:
  accounts: 8000
  meanFollows: 2
  followers: 2100
  popularPosts: 20
  avatarFraction: 0.9
  readers: {count: 200, follows: {type: lognormal, mean: 100, sigma: 1, max: 1000}, massFollowers: 2, massFollows: 2000}
backfillTimeout: 5m
warmup: 1s
duration: 7s
convergenceTimeout: 2m
writeRate: 200
readRate: [{at: 5s, rate: 100}, {at: 5s, rate: 0}]
probeRate: 5
reads:
  mix: {
    getTimeline: 6, getFeed: 3, getPostThread: 1, getProfile: 1, getAuthorFeed: 1, getUnreadCount: 1, getPosts: 1, listNotifications: 1,
    getLikes: 1, getProfiles: 1, getFollows: 1, getFollowers: 1, getRepostedBy: 1, searchActorsTypeahead: 1, searchPosts: 1, searchActors: 1,
  }
  feeds: [following, trending, topics]
  activity: {type: lognormal, mean: 1, sigma: 1.5, max: 100}
  arrivalRate: [{at: 5s, rate: 25}, {at: 5s, rate: 0}]
  massFollowerFraction: 0.02
  writerFraction: 0.3
  authenticatedFraction: 0.7
  pageDepth: {type: pareto, min: 1, alpha: 2.1, max: 10}
  minRevFraction: 0.2
  recentFraction: 0.7
  compression: true
  deepFraction: 1
checkedAccounts: 300
recordedAccounts: 200
windows:
  - {name: reads, from: 0s, to: 5s, baselineWindow: writes}
  - {name: writes, from: 5s, to: 7s}
thresholds:
  - {figure: followers, min: 2100}
  - {figure: readers_served, min: 100}
  - {figure: first_read.count, min: 50}
  - {figure: read.mass_follower.count, min: 1}
  - {figure: responses_checked_deeply, min: 100}
  - {figure: items_checked.getFeed, min: 100}
  - {figure: items_checked.searchPosts, min: 10}
  - {figure: items_checked.listNotifications, min: 1}
  - {figure: read.cpu_us, window: reads, min: 1}
  - {figure: view.memory_bytes, min: 1}
