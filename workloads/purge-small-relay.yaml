# Give both relays one processor together. They receive more deletes than they can verify, and other accounts must stay fresh.
name: purge-small-relay
seed: 9
topology: {hosts: 2, relays: 2, views: 1}
population:
  classes:
    - {name: spammer, count: 20, posts: 25000, popularity: 1}
    - {name: person, count: 2000, follows: 20, posts: 5}
warmup: 6s
duration: 40s
writes: {rate: 1000}
reads: {rate: 200, minRevFraction: 0}
freshness: {timeout: 60s, rate: 20}
events:
  - {at: 8s, duration: 20s, purge: {class: spammer, mode: random, rate: 25000}}
checks: {listingFraction: 0.02, convergenceTimeout: 120s}
windows:
  - {name: before, from: 0s, to: 7s}
  - {name: purge, from: 8s, to: 28s}
thresholds:
  - {figure: freshness.p99, max: 2s}
