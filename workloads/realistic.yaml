# One view with realistic readers: they follow hundreds of accounts, are signed in, page and accept compression.
# Three posts are viral at any time.
name: realistic
seed: 31
topology:
  hosts: 4
  relays: 1
  views: 1
  viewPartitions: 2
  viewQueryNodes: 1 # So that the role "view" is the query node alone.
  args:
    host: [--retention-bytes, 256MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 6GiB, --compress, all]
population:
  hostSkew: 1
  classes:
    - {name: celebrity, followers: 10000, posts: 2000, popularity: 3000, writeActivity: 5}
    # About 0.3% of the readers follow tens of thousands of accounts.
    - {name: mass-follower, count: 12, follows: {type: uniform, min: 10000, max: 30000}, posts: 20, readActivity: 2}
    - name: active
      count: 8000
      follows: {type: lognormal, mean: 400, sigma: 0.7, max: 5000}
      popularity: {type: pareto, min: 2, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 12, sigma: 1, max: 2000}
      replies: {type: exponential, mean: 4}
      likes: {type: lognormal, mean: 30, sigma: 1.2, max: 10000}
      reposts: {type: exponential, mean: 4}
      writeActivity: {type: lognormal, mean: 3, sigma: 1.5, max: 200}
      readActivity: {type: lognormal, mean: 1, sigma: 1}
    - name: occasional
      count: 31987
      follows: {type: lognormal, mean: 20, sigma: 1, max: 1000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 4, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 5, sigma: 1.2, max: 1000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
      readActivity: 0.02
warmup: 30s
duration: 40s
writes: {rate: 2000}
reads:
  rate: [{at: -30s, rate: 500}, {at: -10s, rate: 4000}]
  readers: 8000
  authenticatedFraction: 0.9
  pageDepth: {type: pareto, min: 1, alpha: 3, max: 50} # 1.4 pages on average; 1% of the lists are read for 5 or more.
  minRevFraction: 0.05
  compression: true
events:
  - {at: 0s, duration: 40s, hotPost: {author: celebrity, post: 0, likes: 200, replies: 10, reads: 150}}
  - {at: 0s, duration: 15s, hotPost: {author: celebrity, post: 1, likes: 100, replies: 5, reads: 75}}
  - {at: 0s, duration: 25s, hotPost: {author: celebrity, post: 2, likes: 50, replies: 5, reads: 50}}
  - {at: 15s, duration: 25s, hotPost: {author: celebrity, post: 3, likes: 100, replies: 5, reads: 75}}
  - {at: 25s, duration: 15s, hotPost: {author: celebrity, post: 4, likes: 50, replies: 5, reads: 50}}
checks: {listingFraction: 0.02, deepFraction: 0.002}
history: {accountFraction: 0.005}
windows:
  - {name: all, from: 0s, to: 40s, healthy: true}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
  - {figure: read.p99, max: 50ms}
  - {figure: freshness.p99, max: 2s}
