# CPU per authenticated 30-post timeline, at a high read rate with no writes, on a million accounts.
# The rate rises in steps; the last window in which read.rate follows it is the one at saturation.
name: cost-read
seed: 13
topology:
  hosts: 4
  relays: 1
  views: 1
  args:
    host: [--retention-bytes, 512MiB, --cache-bytes, 512MiB]
    relay: [--retention-bytes, 2GiB]
    view: [--cache-bytes, 24GiB] # It must hold the timelines of all readers.
population:
  hostSkew: 1
  classes:
    - name: person
      count: 1000000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 3, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 110s
duration: 50s
reads:
  rate:
    - {at: -110s, rate: 3000}
    - {at: -70s, rate: 10000}
    - {at: -10s, rate: 60000}
    - {at: 10s, rate: 60000}
    - {at: 12s, rate: 100000}
    - {at: 23s, rate: 100000}
    - {at: 25s, rate: 140000}
    - {at: 36s, rate: 140000}
    - {at: 38s, rate: 180000}
  mix: {getTimeline: 1}
  readers: 100000
  minRevFraction: 0
freshness: {rate: 0}
checks: {deepFraction: 0.001, convergenceTimeout: 10m}
history: {accountFraction: 0.001}
windows:
  - {name: 60k, from: 0s, to: 10s}
  - {name: 100k, from: 13s, to: 23s}
  - {name: 140k, from: 26s, to: 36s}
  - {name: 180k, from: 39s, to: 49s}
