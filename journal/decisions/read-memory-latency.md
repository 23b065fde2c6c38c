# A timeline waits for memory

## Problem

`BenchmarkTimeline` in `internal/view/query` assembles authenticated 30-post timelines (45 KB) for 100,000 of a million
synthetic accounts, from a warm cache of 3.3 GiB, without HTTP or an indexer. The first version took 17 µs when one
reader repeated, and 108 µs with skewed readers. The instructions are the same, so 90 µs was cache and TLB misses:
about 450 dependent loads at 200 ns in a virtual machine. The expected culprit, the garbage collector, was not one:
a warm read allocates nothing.

## Changes

CPU per timeline, with skewed readers and no writes. The machine was shared, at a load of 40 to 115 on 32 cores, so
each comparison was made at the same time or in the same process, and figures of different rows differ by noise too.

| Change | Before | After | Runs |
|---|---|---|---|
| A one-word hash table for the directory instead of Go maps (ab5a0e2) | 108 µs | 100 µs | 1, side by side |
| Prefetching a page one level of references at a time (d2c5a03) | 100 µs | 65 µs | 1, side by side |
| Chunks as slices: the nil check of an array pointer read the chunk's first byte (ecdfe8b) | 65 µs | 65 µs | 2, not side by side |
| The heap on huge pages (b2b7d24) | 65, 65 µs | 45, 42 µs | 2, one process |

The profile had charged 15% of the reads to that nil check, but removing it showed no gain: probably the load had
been doing a prefetch's work, or the noise hid it. Prefetching costs 2 µs when everything is in the processor's cache.

Linux here gives huge pages only to memory that asks for them, and the Go runtime does not ask. Collapsing the
filled heap with `MADV_COLLAPSE` took 16 s. Instead, the view grows its heap once at start, marks it and frees it.

## Result

| `BenchmarkTimeline`, 4 cores | CPU per timeline | p99 |
|---|---|---|
| One reader | 18 µs | 49 µs |
| Uniform readers | 48 µs | 117 µs |
| Skewed readers | 41 µs | 98 µs |
| The same, with 8,000 commits/s | 47 µs | 226 µs |
| The same, and 50,000 deletes/s | 49 µs | 290 µs |

Those runs last seconds, and may miss a garbage collection. Marking this heap takes several CPU-seconds, at least
every two minutes.

The roofline, by estimate: a page reads about 900 distinct cache lines, or 10 µs at the rate one core can overlap
them, plus the 18 µs of instructions, plus 28 µs for the kernel to send 37 KB over loopback. The goal of 50 µs for
the whole process is below that sum. Reaching it needs smaller responses.

## Other endpoints

`BenchmarkEndpoints` repeats one read, so its figures are for a hot key. The heavy account follows 100,000 others, has
8 million followers and a million likes, and has a post with 100,000 replies.

| Read | Typical | Heavy | Heavy, at first |
|---|---|---|---|
| Timeline | 14 µs | 6.6 ms (1 s from a cold cache) | 6.2 ms |
| Timeline, 12 hours deep | 17 µs | 30 ms | 165 ms: each list went through the heap before it was searched |
| Thread | 3 µs | 2.0 ms for 2,000 posts | 10 ms: its buffer was too large for the pool |
| Author feed | 15 µs | 34 µs | 31 µs |
| 50 likes | | 49 µs | 67 µs: a regular expression for each time |
| 50 followers, first or deep page | 14 µs | 16-18 µs | 22 µs |
| Profile, one post | 2-3 µs | 2-3 µs | 2-4 µs |
| 50 notifications | 185 µs | 165 µs | 197 µs |

The worst remaining gap is the timeline of the heavy account: it reads one word of every followed feed. It delays
the change feed by as long, but no cached read. A merged list maintained for such readers would remove it.

## Cold reads

The first read of each kind in `BenchmarkEndpoints`, in this order on one cache, from a partition in memory. The time is the query node's
own; on separate machines each sequential fill adds about 6 ms. One run.

| Read | Typical: fills, rows, time | Heavy: fills, rows, time | Heavy, warm |
|---|---|---|---|
| Timeline | 5, 468, 2.9 ms | 114 (8 at a time), 1,044,623, 1.0 s | 6.4 ms |
| Timeline, 12 hours deep | 4, 247, 1.3 ms | 31, 644,358, 0.65 s | 31 ms |
| Author feed | 3, 50, 0.6 ms | 5, 293, 1.9 ms | 27 µs |
| Thread | 1, 3, 0.2 ms | 15, 8,173, 41 ms | 2.8 ms |
| Likes of a post | 2, 8, 0.6 ms | 2, 151, 1.0 ms | 52 µs |
| Profile | 1, 3, 0.2 ms | 1, 3, 0.2 ms | 1 µs |
| Follows; followers | 1, 15, 0.3 ms; 2, 182, 1.0 ms | 3, 251, 1.0 ms; 1, 101, 0.6 ms | 19 µs |
| Notifications | 3, 132, 2.2 ms | 3, 345, 3.9 ms | 192 µs |
| Unread count, after those | 0 | 8, 1,212, 3.1 ms | 313 µs |
| An account's likes | 3, 11, 0.5 ms | 5, 438, 3.5 ms | 45 µs |
| Suggestions; search | 4, 614, 2.7 ms; 1, 102, 0.7 ms | The same cells | 67-155 µs |

Quotes, reposts and blocks were empty lists, at one fill each. The heavy timeline is still the slowest read. Its worst effect was on others: "no cached
read" was true, but every miss waited behind it. That is fixed ([fill-cost](fill-cost.md)); the read itself is not faster.
