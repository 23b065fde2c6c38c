name: purge
seed: 1
topology: {hosts: 3, relays: 2, views: 2}
warmup: 1s
duration: 24s
requestTimeout: 30s
writes: {rate: 100}
reads: {rate: 100, readers: 50}
freshness: {rate: 10, authors: 20, timeout: 60s}
checks: {deepFraction: 0.5}
history: {accountFraction: 1, readFraction: 0.5}
population:
  classes:
    - {name: spammer, count: 10, posts: 4200, followers: 100, popularity: 20}
    - {name: person, count: 1000, follows: 20, posts: 3, likes: 3, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
events:
  - {at: 8s, duration: 8s, purge: {class: spammer, mode: contiguous, rate: 5000}}
windows:
  - {name: before, from: 0s, to: 8s}
  - {name: purge, from: 8s, to: 16s}
notes:
  - {at: 0s, text: "Ten accounts hold 42,000 spam posts, which are in timelines, threads and counts."}
  - {at: 8s, text: "The purge starts: 5,000 deletes/s, 200 per commit, while everyone else keeps writing and reading."}
  - {at: 16s, text: "The last deletes have been sent. Probes confirm that no view returns a deleted post."}
