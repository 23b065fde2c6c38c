# The first 12,000 reads from a view of 40 partitions, whose caches are empty. Compare the CPU time per read of the
# indexers and the view with that of viewPartitions: 4.
name: fan-out
seed: 41
topology:
  hosts: 1
  relays: 1
  views: 1
  viewPartitions: 40
  viewQueryNodes: 1
  args:
    indexer: [--cache-bytes, 256MiB]
population:
  classes:
    - name: person
      count: 20000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 1000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 200}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 200}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 1000}
warmup: 0s
duration: 3s
writes: {rate: 1}
reads: {rate: 4000, readers: 20000}
freshness: {rate: 0}
checks: {listingFraction: 0.002, deepFraction: 0.002}
