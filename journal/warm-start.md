# Restarting a view under reads

## Problem

A restarted view in one process refused reads for about 40 s on real machines, at a load that it otherwise carries. The
aim is no refusal after 10 s at 60% of its capacity.

## Attempts

`workloads/view-restart.yaml`: 10,000 reads/s and 1,000 commits/s on four processors, 2.3 of which are busy; SIGKILL. Three runs each.

| Version | Machine | Reads recover after | Failed reads | Of those, later than 11 s |
|---|---|---|---|---|
| bbd5010 | Quiet | 7, 7, 7 s | 17,700-19,200 | 0, 0, 0 |
| Saved hot keys, loaded beside the reads (c9c43ef) | Quiet | 10, 10, 11 s | 21,200-25,300 | 0, 0, 0 |
| Loaded only while no read waits for a fill (baa85e4) | Contended | 23, 14, 13 s | 10,900-36,900 | 1,083, 40, 41 |

The guess was that loading 250,000 keys in full batches, which took 5.7 s, beats filling on demand. Under load it does not:
the batches are full anyway, and reads ask for the hottest cells first, whereas the saved list has no order. So warming now
yields to reads, and helps only a node that gets no traffic until it is ready. This workload does not reproduce the 40 s.

The last row cannot be compared with the others, since its processors waited for their host about a sixth of the time.
One cause of its long tail was found by reading: after each fill, a read queued again behind all new reads, while it held a
turn for fills. Resumed reads now have a share of their own. That is tested in virtual time, and not measured under load.

## Which keys

The first version saved the cells read since the save before the last, at doubling intervals. After 90 s of loading a
population, its file had 204 keys. Saves now also follow the growth of the cache. The keys have their own reference
bits, because clearing those of the eviction policy would shorten its memory. A peer's list has no endpoint: an operator copies the file.
