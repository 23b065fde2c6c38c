# active-readers.yaml with the apps' feeds, search and notifications in its mix. The weights are estimates.
#   MUMBLE=$PWD/mumble PINNED_ROLE=view PINNED_CPUS=0-4 taskset -c 5-31 ./mumble bench --binary scripts/pinned-node --workload workloads/all-endpoints.yaml
name: all-endpoints
seed: 83
topology:
  hosts: 4
  relays: 2
  views: 1
  args:
    host: [--retention-bytes, 1GiB]
    relay: [--retention-bytes, 4GiB]
    view: [--cache-bytes, 8GiB, --compress, all, --app, following, --app, trending, --app, "topics:lang=en", --app, "media:kind=links"]
population:
  hostSkew: 1
  classes:
    - {name: celebrity, count: 10, followers: 9000, posts: 3000, popularity: 20000, writeActivity: 5}
    - {name: mass-follower, count: 5, follows: 30000, posts: 5, readActivity: 25}
    - name: heavy
      count: 700
      follows: {type: lognormal, mean: 1100, sigma: 1, max: 15000}
      posts: 180
      replies: 110
      likes: 800
      reposts: 160
      popularity: 2500
      writeActivity: {type: lognormal, mean: 55, sigma: 1.2}
      readActivity: 33
    - name: regular
      count: 6000
      follows: {type: lognormal, mean: 300, sigma: 1, max: 8000}
      posts: 18
      replies: 11
      likes: 80
      reposts: 16
      popularity: {type: lognormal, mean: 350, sigma: 1.6}
      writeActivity: {type: lognormal, mean: 7.5, sigma: 1.2}
      readActivity: 9
    - name: occasional
      count: 40000
      follows: {type: lognormal, mean: 35, sigma: 1, max: 2000}
      posts: 2
      likes: 6
      popularity: {type: lognormal, mean: 25, sigma: 1.6}
      writeActivity: 0.3
      readActivity: 0.5
warmup: 30s
duration: 40s
writes:
  rate: [{at: -30s, rate: 2000}, {at: -10s, rate: 8000}]
reads:
  rate: [{at: -30s, rate: 500}, {at: -10s, rate: 3000}]
  readers: 12000
  mix: {
    getTimeline: 30, getFeed: 15, getPostThread: 14, getProfile: 10, getAuthorFeed: 8, getUnreadCount: 7, getPosts: 4, listNotifications: 3,
    getLikes: 1.5, getProfiles: 1.5, getFollows: 1.5, getFollowers: 1.5, getRepostedBy: 0.5, searchActorsTypeahead: 1.5, searchPosts: 0.7, searchActors: 0.3,
  }
  feeds: [following, trending, topics, media]
  compression: true
  authenticatedFraction: 0.9
  minRevFraction: 0.06
  pageDepth: {type: pareto, min: 1, alpha: 2.1, max: 60}
  pageSize: {type: pareto, min: 30, alpha: 4, max: 100}
checks: {listingFraction: 0.02}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: read.p99, max: 50ms}
  - {figure: freshness.p99, max: 250ms}
