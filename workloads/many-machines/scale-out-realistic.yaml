# scale-out.yaml with the readers of ../realistic.yaml, on the network of topology.yaml, from 32 load generators.
# Later pages and viral posts bring the reads to about 250,000/s. The caches fill during the first three minutes.
name: scale-out-realistic
seed: 32
population:
  hostSkew: 1
  p256Fraction: 0.01
  classes:
    - {name: celebrity, followers: 27000, posts: 2000, popularity: 3000, writeActivity: 5}
    # About 0.3% of the readers follow tens of thousands of accounts.
    - {name: mass-follower, count: 38, follows: {type: uniform, min: 10000, max: 30000}, posts: 20, readActivity: 2}
    - name: active
      count: 25000
      follows: {type: lognormal, mean: 400, sigma: 0.7, max: 5000}
      popularity: {type: pareto, min: 2, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 12, sigma: 1, max: 2000}
      replies: {type: exponential, mean: 4}
      likes: {type: lognormal, mean: 30, sigma: 1.2, max: 10000}
      reposts: {type: exponential, mean: 4}
      writeActivity: {type: lognormal, mean: 3, sigma: 1.5, max: 200}
      readActivity: {type: lognormal, mean: 1, sigma: 1}
    - name: occasional
      count: 74961
      follows: {type: lognormal, mean: 20, sigma: 1, max: 1000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 4, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 5, sigma: 1.2, max: 1000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
      readActivity: 0.02
duration: 5m
writes: {rate: 8000}
reads:
  rate: [{at: 0s, rate: 15000}, {at: 90s, rate: 178000}]
  readers: 100000
  authenticatedFraction: 0.9
  pageDepth: {type: pareto, min: 1, alpha: 3, max: 50} # 1.4 pages on average; 1% of the lists are read for 5 or more.
  minRevFraction: 0.05
  compression: true
freshness: {rate: 100}
events:
  - {at: 90s, duration: 210s, hotPost: {author: celebrity, post: 0, likes: 500, replies: 20, reads: 2000}}
  - {at: 90s, duration: 120s, hotPost: {author: celebrity, post: 1, likes: 200, replies: 10, reads: 1000}}
  - {at: 90s, duration: 210s, hotPost: {author: celebrity, post: 2, likes: 100, replies: 5, reads: 500}}
  - {at: 210s, duration: 90s, hotPost: {author: celebrity, post: 3, likes: 200, replies: 10, reads: 1000}}
  - {at: 4m, duration: 1m, hotPost: {author: celebrity, post: 4, likes: 5000, replies: 500, reads: 20000}}
checks: {convergenceTimeout: 2m, listingFraction: 0.02, deepFraction: 0.002}
history: {accountFraction: 0.002, readFraction: 0.002}
windows:
  - {name: ramp, from: 0s, to: 3m}
  - {name: steady, from: 3m, to: 4m, healthy: true}
  - {name: viral, from: 4m, to: 5m, healthy: true}
thresholds:
  - {figure: read.rate, window: steady, min: 230000}
  - {figure: read.p99, window: steady, max: 50ms}
  - {figure: freshness.p99, window: steady, max: 2s}
  - {figure: read.failed, window: viral, max: 0}
  - {figure: read.p99, window: viral, max: 0, factor: 2, baselineWindow: steady}
