name: replay
seed: 1
topology: {hosts: 3, relays: 2, views: 2}
warmup: 5s
duration: 24s
requestTimeout: 30s
writes: {rate: 100}
reads: {rate: 100, readers: 50}
freshness: {rate: 10, authors: 20, timeout: 60s}
checks: {deepFraction: 0.5}
history: {accountFraction: 1, readFraction: 0.5}
population:
  classes:
    - {name: person, count: 1000, follows: 20, posts: 3, likes: 3, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
faults:
  - {kind: withhold, at: 4s, duration: 6s, fraction: 0.02}
  - {kind: replay, at: 12s, age: 17s, target: relay-0}
notes:
  - {at: 0s, text: "The network is healthy. Each view reads two relays and verifies every commit itself."}
  - {at: 4s, text: "Both relays now lose commits of 2% of the accounts: some in the middle of a chain, some deletes, and some that nothing follows."}
  - {at: 8s, text: "A later commit reveals a gap, and the view fetches what is missing from the host. A lost final commit is found by comparing heads with the hosts."}
  - {at: 12s, text: "relay-0 now sends its last 17 seconds again, shuffled and under new sequence numbers. The views drop what they already have."}
