# The host's write path at ordinary load

A commit cost a host 1,030 µs in `peak.yaml`, against 200 at saturation. Most hosts there take under 200 commits/s, so nearly every commit
has a batch of its own, and runs on cold caches.
