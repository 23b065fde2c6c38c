# The apps' feeds, search and notifications, with every response decoded and checked, at a size for CI.
name: all-endpoints-quick
seed: 34
topology:
  hosts: 2
  relays: 1
  views: 1
  args:
    view: [--compress, all, --app, following, --app, trending, --app, "topics:lang=en", --app, "media:kind=links"]
population:
  classes:
    - {name: celebrity, followers: 100, posts: 20, popularity: 100}
    - {name: person, count: 150, follows: 20, posts: 3, replies: 2, likes: 4, reposts: 1, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 1s
duration: 4s
requestTimeout: 20s
writes: {rate: 40}
reads:
  rate: 60
  readers: 30
  mix: {getFeed: 4, searchPosts: 2, searchActors: 1, searchActorsTypeahead: 1, listNotifications: 2, getUnreadCount: 1}
  feeds: [following, trending, topics, media]
  pageSize: {type: uniform, min: 5, max: 30}
  pageDepth: {type: pareto, min: 1, alpha: 1.5, max: 10}
  minRevFraction: 0.2
  compression: true
freshness: {rate: 5, authors: 10, timeout: 60s}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
thresholds:
  - {figure: items_checked.getFeed, min: 100}
  - {figure: items_checked.searchPosts, min: 10}
  - {figure: items_checked.searchActors, min: 1}
  - {figure: items_checked.searchActorsTypeahead, min: 1}
  - {figure: items_checked.listNotifications, min: 10}
  - {figure: items_checked.getUnreadCount, min: 1}
