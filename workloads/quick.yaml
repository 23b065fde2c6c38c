# The main job at a size for CI: every operation and check, in a few seconds on two cores, with no speed threshold.
name: quick
seed: 1
topology: {hosts: 2, relays: 2, views: 2}
population:
  hostSkew: 1
  p256Fraction: 0.1
  classes:
    - {name: celebrity, followers: 150, posts: 40, popularity: 30}
    - {name: archivist, posts: 300, likes: 1200}
    - name: person
      count: 200
      follows: {type: lognormal, mean: 15, sigma: 1, max: 100}
      popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}
      posts: {type: uniform, max: 8}
      replies: 1
      likes: 3
      reposts: 1
warmup: 1s
duration: 5s
requestTimeout: 30s
writes:
  rate: 100
  mix: {like: 30, post: 15, reply: 10, quote: 5, repost: 10, follow: 10, block: 3, delete: 15}
  operationsPerCommit: {type: pareto, min: 1, alpha: 3, max: 20}
  hostReadFraction: 0.2
reads:
  rate: 100
  readers: 50
  viewSkew: 1
  pageSize: {type: uniform, min: 1, max: 40}
  pageDepth: {type: pareto, min: 1, alpha: 2, max: 5}
  minRevFraction: 0.2
freshness: {rate: 10, authors: 20, timeout: 60s}
events:
  - {at: 2s, duration: 1s, hotPost: {author: celebrity, likes: 50, replies: 10, reads: 20}}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
thresholds:
  - {figure: write.failed, max: 0}
  - {figure: freshness.failed, max: 0}
  - {figure: responses_checked_deeply, min: 100}
