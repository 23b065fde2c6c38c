# How often a node reads the directory

## Problem

A relay and then a view each started a read of the directory at most every 10 ms. A read took under 1 ms, so those two timers were 12 ms of a median freshness of 26.
They also formed the batches of both nodes: signatures are verified eight at a time, and each batch has an fsync. A fixed 2 ms had been measured to cost 70% more CPU in a relay at
1,000 commits/s, which a full machine does not have.

## Options

| Option | Result |
|---|---|
| No interval: start a read whenever one is needed and none is in flight | Not built. Batches would grow only once the machine is saturated, so every node would spend whatever is idle, and reads would queue behind that. |
| 2 ms while the node has idle processors, otherwise 10 ms | Not built. A node's own scheduler does not see the other processes of its machine, `/proc/self/schedstat` covers one thread, and `/proc/pressure/cpu` ignores the CPU set. |
| A multiple of the read's own latency | Chosen. A read is two wake-ups and two socket calls, so its latency is a direct measure of the run queues on both sides. It also protects an overloaded directory. |

The interval is four times a moving average, between 0.5 and 10 ms. Each sample is limited to 2.5 ms, so one stall does not lengthen many intervals, and while reads overlap it is 10 ms.
Between sites it is therefore always 10 ms, which costs 5 ms of about 280. Subtracting the least latency would avoid that, for more state; it was not tried.

Three changes pay for the additional reads:

- **An export channel.** The same request and page, over a WebSocket connection, with an empty message for a page that equals the previous one. A pool has one exchange on each
  connection, so the caller's goroutine writes and reads, with no handoff and no pipelining. A message that only names the head would have been smaller, but every change of an identity would then cost a second
  round trip, and the rules for votes, forks and restores would have existed twice. Here the mirror's code is unchanged and sees an ordinary page. Any failure repeats the read over HTTP.
- **The directory keeps its last page** until a command is applied. It still runs its read barrier first. The page is withheld from the start of `Apply`, not from its commit, because a lookup can
  show an operation before that callback.
- **One goroutine passes the barriers of all sources.** There was one for each, so 40 woke and took the engine's mutex for each read. Verification now starts with the read, not after it.

## Measurements

`peak-rate-small`: 8,150 commits/s of 2.9 KB, 5,000 accounts, 4 hosts, 2 relays and 1 view on 12 CPUs of a shared Xeon VM at a load average above 110, with a shared disk. One run each.

| | Freshness p50, p99, ms | Relay, µs per commit | View | Directory, cores |
|---|---|---|---|---|
| 10 ms | 29.4, 55.0 | 88 | 180 | 0.08 |
| This change | 19.7, 48.6 | 96 | 199 | 0.07 |
| With [provisional commits](provisional-commits.md) and [one copy](one-copy-of-each-frame.md) | 17.2, 48.3 | 95 | 188 | 0.07 |

The write itself took 7.3 to 7.6 ms at the median in all three, and 22 to 25 ms at p99.

Later, with the host's linger gone and the view's sink changed too, one run each on the same CPUs:

| | Freshness p50, p99, ms | Write p50, p99, ms | Relay, µs per commit | View |
|---|---|---|---|---|
| 68e91c97 | 29.6, 98.5 | 7.9, 37.8 | 88 | 163 |
| All changes | 11.0, 26.9 | 3.3, 12.5 | 109 | 184 |
| The same on tmpfs, where an fsync is free | 5.0, 15.3 | 1.0, 3.8 | 121 | 183 |

So with spare processors the smaller batches cost a relay a quarter more CPU time, and a view an eighth. The floor is about 2.5 ms; most of the rest is two fsyncs in the host and one in the view, on a disk
that others were using. With 2,460 commits/s and 6,000 reads/s on 60% of the CPUs, a relay took 179 µs against 159, and a view 430 against 382. That run's latencies were lost to stalls of the hosts' writes.

**On a nearly full machine** the interval reaches its maximum, and the CPU time per commit falls again. `peak-short-scaled` on 8 CPUs and tmpfs, in alternating runs:

| Commits/s, reads/s | Maximum interval | Freshness p50, ms | p99 | Write p99 | Relay, µs per commit | View, with reads |
|---|---|---|---|---|---|---|
| 2,460, 6,200 | 10 ms, six runs | 8.6 to 9.5 | 23 to 26 | 8 to 10 | 161 to 165 | 311 to 323 |
| 3,470, 8,800 | 10 ms | 16.0, 15.2, 17.6 | 47, 42, 87 | 17, 17, 31 | 120 | 265 to 275 |
| The same | 4 ms | 13.6, 14.9, 21.8 | 42, 86, 150 | 19, 35, 62 | 123 to 126 | 271 to 289 |

A lower maximum gains at most 2 ms of the median, and nothing of p99, which is about 2.5 times that of the write in every run: both are queueing for processors. So 10 ms stays, and p99 needs less CPU time,
not shorter intervals. The multiple of 4 is a first choice; no other was tried.
