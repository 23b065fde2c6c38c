# Latency against load: six steps from half of the peak load to three times it. Plot it with `mumble bench plot --against-load`.
name: load-steps
seed: 14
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
    - name: person
      count: 100000
      follows: {type: lognormal, mean: 60, sigma: 1, max: 5000}
      popularity: {type: pareto, min: 1, alpha: 1.1, max: 2000}
      posts: {type: lognormal, mean: 6, sigma: 1, max: 2000}
      likes: {type: lognormal, mean: 15, sigma: 1.2, max: 10000}
      writeActivity: {type: lognormal, mean: 1, sigma: 1.5, max: 200}
warmup: 10s
duration: 2m
writes:
  rate:
    - {at: 0s, rate: 4000}
    - {at: 20s, rate: 4000}
    - {at: 20s, rate: 8000}
    - {at: 40s, rate: 8000}
    - {at: 40s, rate: 12000}
    - {at: 60s, rate: 12000}
    - {at: 60s, rate: 16000}
    - {at: 80s, rate: 16000}
    - {at: 80s, rate: 20000}
    - {at: 100s, rate: 20000}
    - {at: 100s, rate: 24000}
    - {at: 120s, rate: 24000}
reads:
  readers: 20000
  rate:
    - {at: 0s, rate: 10000}
    - {at: 20s, rate: 10000}
    - {at: 20s, rate: 20000}
    - {at: 40s, rate: 20000}
    - {at: 40s, rate: 30000}
    - {at: 60s, rate: 30000}
    - {at: 60s, rate: 40000}
    - {at: 80s, rate: 40000}
    - {at: 80s, rate: 50000}
    - {at: 100s, rate: 50000}
    - {at: 100s, rate: 60000}
    - {at: 120s, rate: 60000}
checks: {convergenceTimeout: 5m}
windows:
  - {name: step1, from: 5s, to: 20s}
  - {name: step2, from: 25s, to: 40s}
  - {name: step3, from: 45s, to: 60s}
  - {name: step4, from: 65s, to: 80s}
  - {name: step5, from: 85s, to: 100s}
  - {name: step6, from: 105s, to: 120s}
