# The events app on a view of selected collections, while relays lie, withhold and replay, and accounts move. At a size for CI.
name: partial-view-quick
seed: 35
topology:
  hosts: 3
  relays: 2
  views: 1
  partialViews:
    - {apps: [events], collections: [social.mumble.event.event, social.mumble.event.rsvp, social.mumble.event.reply]}
population:
  classes:
    - {name: celebrity, host: 0, followers: 100, posts: 20, popularity: 100, writeActivity: 30}
    - {name: mover, host: 1, followers: 20, posts: 10, follows: 5, popularity: 20, writeActivity: 30}
    - {name: person, count: 200, follows: 10, posts: 3, likes: 2, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
warmup: 3s
duration: 10s
requestTimeout: 20s
writes: {rate: 80, mix: {like: 40, post: 15, follow: 10, delete: 20, event: 15}}
reads: {rate: 20, readers: 30}
freshness: {rate: 2, authors: 10, timeout: 60s}
faults:
  - {kind: lyingRelay, at: 0s, duration: 3s, target: relay-*, all: true, fraction: 0.3, lies: [forge, alter, merge, corrupt, drop, reorder, account, sync]}
  - {kind: migrate, at: 1s, duration: 7s, class: celebrity, toHost: 2, stale: true}
  - {kind: migrate, at: 3s, duration: 3s, class: mover, toHost: 2}
  - {kind: withhold, at: 4s, duration: 3s, fraction: 0.1}
  - {kind: replay, at: 7s, age: 8s, target: relay-0}
checks: {deepFraction: 1}
history: {accountFraction: 1, readFraction: 1}
thresholds:
  - {figure: migration.failed, max: 0}
  - {figure: freshness_partial.failed, max: 0}
  - {figure: freshness_partial.count, min: 50}
