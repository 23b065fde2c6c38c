# Readers who follow most accounts, page deeply and accept compression, beside viral posts and an import, at a size for CI.
name: realistic-quick
seed: 33
topology: {hosts: 2, relays: 1, views: 2, args: {view: [--compress, all]}}
population:
  classes:
    - {name: celebrity, followers: 100, posts: 20, popularity: 100}
    - {name: mass-follower, count: 2, follows: 140, posts: 3, readActivity: 20}
    - {name: person, count: 150, follows: 30, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
    - {name: importer, count: 2, popularity: 0}
warmup: 1s
duration: 4s
requestTimeout: 20s
writes: {rate: 40}
reads:
  rate: 30
  readers: 30
  authenticatedFraction: 0.9
  pageDepth: {type: pareto, min: 1, alpha: 1.5, max: 10}
  minRevFraction: 0.2
  compression: true
freshness: {rate: 10, authors: 10, timeout: 60s}
events:
  - {duration: 4s, hotPost: {author: celebrity, post: 0, likes: 20, replies: 10, reads: 10}}
  - {duration: 4s, hotPost: {author: celebrity, post: 1, likes: 10, replies: 5, reads: 5}}
  - {at: 1s, duration: 2s, import: {class: importer, rate: 400}}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
windows:
  - {name: all, from: 0s, to: 4s, affected: [host-1, view-1]}
thresholds:
  - {figure: import_records, min: 800, max: 800}
  - {figure: freshness_unaffected.failed, window: all, max: 0}
