# A single host with one processor of its own is offered about 1.5 times its capacity for 30 s, through a pool of 1,024
# connections whose clients do not retry. Run it with scripts/pinned-node and PINNED_ROLE=host.
name: host-pool-overload
seed: 24
topology: {hosts: 1, relays: 1, views: 1}
population:
  classes:
    - {name: person, count: 4000, follows: 20, posts: 4, likes: 20, writeActivity: {type: lognormal, mean: 1, sigma: 1.2}}
warmup: 5s
duration: 50s
writes:
  rate: [{at: 2s, rate: 2400}, {at: 2.1s, rate: 7000}, {at: 32s, rate: 7000}, {at: 32.1s, rate: 2400}]
freshness: {rate: 10}
checks: {listingFraction: 0.02}
windows:
  - {name: overload, from: 22s, to: 32s}
  - {name: after, from: 44s, to: 50s}
thresholds:
  - {figure: write.failure_ratio, window: after, max: 0.0001}
  - {figure: write.p99, window: after, max: 250ms}
