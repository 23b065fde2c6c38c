# Keeping live commits fresh during a purge

## Problem

A purge of 200 scattered deletes per commit sends frames of about 250 KB, at 250 a second. Other accounts' commits must not queue
behind it.

## Lanes

Large commits, a repository's commits beyond 32 in the pipeline, status changes, repairs and snapshots are bulk work. Live inputs
overtake it at the verifiers and again in front of the sink, which never holds more than about 2,000 records of bulk work. Order within
a repository is kept. I believed that this was enough.

It is enough only while the sink keeps up. When it does not, bulk commits fill the source's 32 MB budget, the engine stops reading,
and live commits wait in the socket, where no priority reaches them. In a run with 20,000 accounts, other accounts' freshness went from
a p99 of 40 ms to a median of 17 s.

## Shedding

When a source that is otherwise current has been held up for 250 ms in short waits, its bulk commits are dropped unread while they
exceed half of its budget. Each such repository is then repaired from its host, as fast as the sink allows. Nothing is shed for one long
wait (a stalled sink or directory), or from a source that has been behind for 10 s (a backlog is cheaper to read than to repair).
[purge-margin.md](purge-margin.md) later replaced that last rule, and made the limit on bulk work adaptive.

Workload: `purge-random` reduced to 31 accounts that delete 50,000 posts/s for 12 s, beside 1,000 commits/s and 500 reads/s; one view,
two relays, `GOMAXPROCS=4` for each process, so the view is overloaded. One run per row, on a shared machine at a load average of
35 to 55. The first two rows are on a shared disk, and the others on tmpfs, because that disk's stalls hid everything else.

| Version | Other accounts, p50 / p99 | Deletes, p50 / p99 | Drain | Failed reads |
|---|---|---|---|---|
| Lanes only | 2.6 / 3.9 s | 3.7 / 5.4 s | 5.6 s | 26 |
| Shedding | 0.11 / 3.3 s | 4.0 / 6.6 s | 5.6 s | 7 |
| Lanes only, and readers cannot promote heavy changes | 3.1 / 5.8 s | 5.1 / 7.2 s | 7.2 s | 30 |
| The same with shedding | 0.10 / 0.41 s | 3.8 / 17.0 s | 6.6 s | 0 |
| The same, and shed commits fetched at once, one repository to a request | 0.13 / 0.37 s | 3.9 / 13.4 s | 6.2 s | 0 |

Shedding alone fixed the median but not the tail. The metrics showed about one batch per half second, full of repaired commits: a
repository that a reader waited for had all of its changes put in the live lane, and the benchmark waits for the purging accounts. Any
anonymous reader could have done that. Priority now orders requests, but promotes only changes of up to 128 records.

## Cost of shedding

Under overload the purge's own tail doubles, because repairs finish one repository at a time, and the shed commits cross the network
again (82 to 127 MB/s into the view). The drain time is the same. A view that keeps up with the purge sheds nothing.

## Bytes: random keys on real machines

On 23 machines the random purge had a p99 of 5.3 s, and other accounts of 4.6 s. A relay then moves 86 MB/s in and 86 MB/s out, and those
machines' network carries 235 MB/s in all, or half of that on a slow one. The two figures are the audit's own delays (2 s to list and 3 s of
grace), which suggests the sequence: a stream fell 3 s behind, every partition fetched the same commits again from the hosts, and that
kept the stream behind. On faster machines the same code passed with 0.9 s. The second fetch is gone for lags of up to 10 s (see
[head-audit.md](head-audit.md)), and a relay, whose cost is per byte, no longer sheds. What remains is the margin.

The proofs cannot shrink: nearly every node in them is one that the commit changed. But about a third of a frame is structure and CIDs that
occur twice. Measured on 640 commits of 200 random deletes from 16 repositories of 36,000 records (364 KB each), on a shared machine:

| Compression | Size | Compress, µs per KB |
|---|---|---|
| S2, each frame alone (chosen) | 69% | 1.1 |
| S2 "better" | 68% | 3.2 |
| zstd fastest, each frame alone | 64% | 7.2 |
| zstd fastest or default, one stream with a window of 8 or 32 MB | 63-64% | 4.6-13 |

I had expected a window that holds the repository's previous commit to save much more. It saved nothing, since the hashes on every changed
path are new and these encoders find few short matches at that distance. At 15 µs per KB on each side of that network, S2 saves 4.6 µs
twice for 1.1, and a relay's traffic falls from 172 to 134 MB/s by calculation.

Only frames of 20 KiB or more are compressed, so ordinary traffic pays nothing, and not on loopback. Each subscription compresses
for itself: 25 views would cost a relay 1.7 cores during such a purge.
