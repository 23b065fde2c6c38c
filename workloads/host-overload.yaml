# A host whose three members each have one processor of their own, and commit about 3,400 writes/s. All pause for 5 s at 70%
# of that, and are later offered twice as much for 5 s. Run it with scripts/pinned-node, PINNED_ROLE=host and three processors.
name: host-overload
seed: 23
topology: {hosts: 1, hostReplicas: 3, relays: 1, views: 1}
preferLeaders: true
population:
  classes:
    - {name: person, count: 4000, follows: 20, posts: 4, likes: 20, writeActivity: {type: lognormal, mean: 1, sigma: 1.2}}
warmup: 5s
duration: 80s
writes:
  rate: [{at: 40s, rate: 2400}, {at: 40.1s, rate: 6800}, {at: 45s, rate: 6800}, {at: 45.1s, rate: 2400}]
freshness: {rate: 10}
faults:
  - {kind: pause, at: 5s, duration: 5s, target: "host-0-*", all: true}
checks: {listingFraction: 0.02}
# The clients retry until their timeout, so the host commits each backlog, at 1,000 writes/s above the load.
windows:
  - {name: after-pause, from: 30s, to: 40s}
  - {name: after-overload, from: 70s, to: 80s}
thresholds:
  - {figure: write.failure_ratio, window: after-pause, max: 0.0001}
  - {figure: write.p99, window: after-pause, max: 250ms}
  - {figure: write.failure_ratio, window: after-overload, max: 0.0001}
  - {figure: write.p99, window: after-overload, max: 250ms}
