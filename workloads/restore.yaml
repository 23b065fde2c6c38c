# A host returns from a backup that lacks about 40,000 commits, more than 10,000 of them of one account.
name: restore
seed: 28
topology: {hosts: 1, relays: 2, views: 1}
population:
  classes:
    - {name: bot, posts: 5, popularity: 0, writeActivity: 1500}
    - {name: person, count: 2000, follows: 20, posts: 3, likes: 5, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 2s
duration: 55s
writes: {rate: 1000}
reads: {rate: 200, readers: 200}
freshness: {rate: 10, timeout: 60s}
faults:
  - {kind: restore, at: 40s, age: 40s, target: host-0-a}
history: {accountFraction: 0.05}
