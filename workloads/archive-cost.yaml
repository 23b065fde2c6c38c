# What the log archive costs one host. Compare host.cpu_us_per_commit and write.p99 with a copy of this file whose host
# has --no-archive, or --archive-commits async. A run of five minutes includes snapshots.
name: archive-cost
seed: 21
topology:
  hosts: 1
  relays: 1
  views: 1
  args:
    host: [--retention-bytes, 512MiB]
population:
  classes:
    - {name: person, count: 3000, follows: 10, posts: 5, likes: 10}
warmup: 3s
duration: 15s
writes: {rate: 2000}
freshness: {rate: 10}
checks: {listingFraction: 0.02}
