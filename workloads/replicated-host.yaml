# The write throughput of one three-member host, with 2,000 of the commits per second going to one repository.
name: replicated-host
seed: 21
topology:
  hosts: 1
  hostReplicas: 3
  relays: 1
  views: 1
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 1GiB]
    relay: [--retention-bytes, 512MiB]
    view: [--cache-bytes, 2GiB]
population:
  classes:
    - {name: busiest, count: 1, posts: 1000, writeActivity: 1000}
    - {name: person, count: 9000, follows: 20, posts: 5, likes: 15}
warmup: 5s
duration: 20s
writes: {rate: 20000}
freshness: {rate: 10}
checks: {listingFraction: 0.05}
thresholds:
  - {figure: write.failed, max: 0}
  - {figure: write.p99, max: 250ms}
