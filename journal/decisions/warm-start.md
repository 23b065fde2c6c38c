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
turn for fills. Resumed reads now have a share of their own. That is tested in virtual time, and was measured later:

| Version | Machine | Failed reads | Of those, later than 11 s |
|---|---|---|---|
| af05779 | Quiet, 32 cores | 32,036, 10,800, 6,649 | 0, 0, 0 |
| About d35fb5b | Two of 8 cores, each shared by the whole network | 10,957, 7,704 | 0, 0 |
| bbd5010 | The same two | 24,461, 17,367 | 0, 0 |
| About d35fb5b | A slower one of 8 cores | 25,090, 31,486, 28,770 | 1,301, 1,185, 3,513 |
| bbd5010 | The same | 19,769 | 0 |

In each run of the first row, 3 or 4 failures fall outside the workload's windows: in the second before the kill, or in the eleventh after it.

On the slower machine neither version had drained its backlog after 25 s. The old one served it in order. The new one refuses what waits for 1 s, probably the anonymous
reads, which come from one address and so have one viewer's share.

Open: beside 8,000 commits/s, a restarted view of 8 cores needed 12 s to open and catch up, and then refused most of 2,000 reads/s for 10 s more, at the limit of fills.
Warming was suspected, but the cache had only 56 MB at its end. Probably the fills competed with the rest of the backlog.

## Which keys

The first version saved the cells read since the save before the last, at doubling intervals. After 90 s of loading a
population, its file had 204 keys. Saves now also follow the growth of the cache. The keys have their own reference
bits, because clearing those of the eviction policy would shorten its memory. A peer's list has no endpoint: an operator copies the file.
