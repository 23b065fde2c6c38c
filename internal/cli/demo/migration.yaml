name: migration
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
    - {name: celebrity, host: 0, followers: 1000, posts: 200, popularity: 300}
    - {name: person, count: 1000, follows: 20, posts: 3, likes: 3, popularity: {type: pareto, min: 1, alpha: 1.2, max: 100}}
faults:
  - {kind: migrate, at: 4s, duration: 14s, class: celebrity, toHost: 1, stale: true}
notes:
  - {at: 0s, text: "An account with 1,000 followers lives on host-0."}
  - {at: 4s, text: "Its user takes a backup, and moves to host-1 with their own rotation key. host-0 is not told, and adds a post and deletes one after the backup."}
  - {at: 7s, text: "host-0 keeps signing posts with the old key. Both relays forward them, and drop the #identity event that announces the move."}
  - {at: 11s, text: "The views check each commit against the directory, so they show only the posts from host-1, and have undone what the backup lacks."}
  - {at: 18s, text: "Finally host-0 declares the account deactivated. The views take its status from host-1."}
