# The cost of the events app on a view of selected collections, beside a full view, at 2,000 unrelated commits and 2 events a second.
name: partial-view-cost
seed: 36
topology:
  hosts: 4
  relays: 2
  views: 1
  partialViews:
    - {apps: [events], collections: [social.mumble.event.event, social.mumble.event.rsvp, social.mumble.event.reply]}
population:
  classes:
    - {name: person, count: 20000, follows: 15, posts: 8, likes: 20, popularity: {type: pareto, min: 1, alpha: 1.2, max: 1000}}
warmup: 10s
duration: 60s
writes: {rate: 2002, mix: {like: 1400, post: 120, reply: 80, quote: 20, repost: 200, follow: 100, delete: 80, event: 2}}
reads: {rate: 0}
freshness: {rate: 2, authors: 20}
thresholds:
  - {figure: freshness_partial.failed, max: 0}
  - {figure: freshness_partial.p99, max: 2s}
