# An account with a million followers moves away from a host that keeps signing for two minutes, under load.
# Before the load starts, two more accounts move, so that migration_view_cpu_ms compares the views' work by follower count.
name: migration
seed: 8
topology:
  hosts: 10
  relays: 2
  views: 1
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 4GiB]
population:
  hostSkew: 1
  classes:
    - {name: celebrity, host: 8, followers: 1000000, posts: 2000, popularity: 3000}
    - {name: fewFollowers, host: 9, followers: 100, posts: 2000}
    - {name: manyFollowers, host: 9, followers: 1000000, posts: 2000}
    - name: person
      count: 1000000
      follows: {type: lognormal, mean: 10, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 2, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 3, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
duration: 150s
writes: {rate: [{at: 10s, rate: 0}, {at: 15s, rate: 4000}]}
reads: {rate: [{at: 10s, rate: 0}, {at: 15s, rate: 8000}]}
faults:
  - {kind: migrate, at: 1s, duration: 2s, class: fewFollowers, toHost: 0, stale: true}
  - {kind: migrate, at: 6s, duration: 2s, class: manyFollowers, toHost: 0, stale: true}
  - {kind: migrate, at: 25s, duration: 2m, class: celebrity, toHost: 0, stale: true}
checks: {convergenceTimeout: 10m}
history: {accountFraction: 0.002}
windows:
  - {name: all, from: 0s, to: 150s, healthy: true}
thresholds:
  - {figure: migration.first_post.max, max: 2s}
  - {figure: migration.failed, max: 0}
  - {figure: freshness.p99, max: 2s}
