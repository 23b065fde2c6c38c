# CPU per commit and per authenticated 30-post timeline in one short run, for comparing versions.
# Writes go to large repositories, which gives frames of a realistic size. Each window has one kind of request.
name: cost
seed: 17
topology:
  hosts: 4
  relays: 1
  views: 1
  args:
    host: [--retention-bytes, 4GiB, --cache-bytes, 2GiB]
    relay: [--retention-bytes, 12GiB]
    view: [--cache-bytes, 8GiB]
population:
  hostSkew: 1
  classes:
    - {name: writer, count: 200, posts: 500, likes: 5000, readActivity: 0, popularity: 20, writeActivity: {type: lognormal, mean: 1, sigma: 1}}
    - {name: reader, count: 10000, follows: {type: lognormal, mean: 60, sigma: 0.5, max: 1000}, posts: 10, popularity: 20, writeActivity: 0.002}
    - {name: person, count: 389800, posts: 1, popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}, writeActivity: 0.00005, readActivity: 0}
duration: 55s
writes:
  hostReadFraction: 0
  mix: {like: 73, repost: 10, post: 6, reply: 4, follow: 4, quote: 1} # No deletes, which crash the baseline's views.
  rate: [{at: 25s, rate: 10000}, {at: 25s, rate: 0}]
reads:
  mix: {getTimeline: 1}
  minRevFraction: 0
  rate: [{at: 28s, rate: 0}, {at: 40s, rate: 30000}]
freshness: {rate: 5}
checks: {deepFraction: 0.001, listingFraction: 0.02}
windows:
  - {name: commits, from: 5s, to: 25s}
  - {name: timelines, from: 43s, to: 55s}
