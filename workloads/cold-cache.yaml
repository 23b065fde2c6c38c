# A query node with a small, cold cache, 20 ms from its indexer. Its processors suffice, so it must refuse nothing.
# Run it with scripts/pinned-node, PINNED_ROLE=view and two processors.
name: cold-cache
seed: 22
topology: {hosts: 2, relays: 1, views: 1, viewPartitions: 1, viewQueryNodes: 1, args: {view: [--cache-bytes, 64MiB]}}
population:
  classes:
    - {name: person, count: 10000, follows: {type: lognormal, mean: 60, sigma: 1, max: 2000}, posts: 6, likes: 10, popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}}
checks: {listingFraction: 0.02}
warmup: 1s
duration: 30s
writes: {rate: 200}
freshness: {rate: 5}
reads: {readers: 4000, rate: [{at: 0.9s, rate: 0}, {at: 1s, rate: 1500}]}
faults:
  - {kind: delay, at: 0s, duration: 30s, delay: 20ms, target: "view-0-query-0"}
thresholds:
  - {figure: read.failure_ratio, max: 0.0001}
