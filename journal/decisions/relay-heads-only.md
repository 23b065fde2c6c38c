# Two relays in full, or one in full and one as heads only

## Problem

A view reads two relays so that neither can delay or withhold a commit. At peak that is 88 MB/s per view, half of it dropped unread,
and a one-core machine receives about 60 MB/s.

## What was built

With `headsOnly=true`, our stream server replaces each `#commit` by a 130-byte `#head`, and writes every 10 ms. After both relays have
been healthy for 10 s, the view keeps the one that was first more often in full. A head that has not arrived in full after 100 ms, or
the full relay's disconnection or demotion, makes the view reconnect to the other in full, at the oldest missing commit. So a relay
that withholds still costs no request to a host. A standard relay is always read in full. Commit b01673a has this as the default.

## Measurements

The machine was shared. Cost, from `BenchmarkPipeline` at 8,000 commits/s, three alternating runs:

| | Bytes received per commit | CPU per commit, senders included |
|---|---|---|
| Both in full | 5,453 | 107, 108, 111 µs |
| One as heads only | 2,862 | 80, 83, 84 µs |

Freshness, with real processes at 2,000 commits/s: both variants ran at the same time, as separate networks, at a load average of
about 100 on 32 cores. Every process stalled at random, so this is a test of tolerance to stalls, not a healthy network. In the second
window each relay was paused for 1.5 s in turn. p99 in ms for three runs:

| | No injected fault | Relays paused | Whole run | View's input, MB/s |
|---|---|---|---|---|
| Both in full | 448, 371, 476 | 397, 579, 256 | 425, 517, 448 | 18.5, 18.4, 18.5 |
| One as heads only | 758, 201, 763 | 399, 783, 182 | 707, 643, 712 | 16.0, 15.0, 17.5 |

The medians were equal. Over the whole run, heads only had the worse p99 every time, by 125 to 280 ms. It also saved little: its input
shows that the stalls kept it in full mode most of the time. I had expected a stall to cost the 100 ms timeout; the reconnection and
the backlog come on top, on a machine that is already stalling. Freshness on a quiet machine was not measured.

## Choice

Both in full is the default, because freshness p99 ranks above cost, and the minimum of two relays hides every single stall.
`--heads-only-relays` is for a view whose network, or whose relays' egress, is the limit.

## Demotion

The first version delayed every batch of a demoted relay by 10 ms while another was healthy. By calculation that caps it at about 2,500
commits/s, so it would have fallen behind at peak and been useless just when the other failed. A relay that withholds delivers only
valid copies anyway. Now only invalid events cost their source time (1 ms each), a demoted relay is never the only one read in full,
and the reason is reported.

## Removal

No default deployment used the mode, and every rule about lag and lost commits had to know about it. It was removed together with
shedding; see [deferral.md](deferral.md). Commit bbd5010 has it.
