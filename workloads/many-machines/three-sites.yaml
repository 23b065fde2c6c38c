# Freshness at 8,000 commits/s on the network of three-sites-topology.yaml, from 4 load generators.
name: three-sites
seed: 1
population:
  hostSkew: 1
  p256Fraction: 0.01
  classes:
    - {name: celebrity, followers: 27000, posts: 2000, popularity: 3000, writeActivity: 5}
    - {name: archivist, count: 2, posts: 10000, likes: 40000, follows: 2000, popularity: 50, writeActivity: 20}
    - name: person
      count: 29997
      follows: {type: lognormal, mean: 10, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 2, sigma: 1, max: 2000}
      replies: {type: exponential, mean: 2}
      likes: {type: lognormal, mean: 3, sigma: 1.2, max: 10000}
      reposts: {type: exponential, mean: 2}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
      readActivity: {type: lognormal, mean: 1, sigma: 1}
warmup: 30s
duration: 60s
writes: {rate: 8000}
reads: {rate: 1500, readers: 2000, compression: true}
freshness: {rate: 100}
checks: {convergenceTimeout: 2m, listingFraction: 0.02}
history: {accountFraction: 0.005}
windows:
  - {name: all, from: 0s, to: 60s, healthy: true}
