# Where a small host spends a commit

The targets were 500 µs of CPU time per commit in `peak.yaml`, 450 µs for three members, and 2 ms/s for an idle host. **All three are missed.** This entry has the time by phase, what each change gained, and what a
host would have to give up to get further. It continues [the previous one](../decisions/host-write-path.md).

## Method

Eight hosts with the skew of `peak.yaml` take 1,250 commits/s of 2.7 KB from 3,000 accounts, beside three relays and a view, with the archive in a directory. So the mean host has 160 commits/s, and 200 in `peak.yaml`.
Five times the accounts gave the same profile. The machine was a Xeon VM with 32 cores and no hardware counters, at a load average of 30 to 480, so versions ran **at the same time** on the same eight cores unless stated.
"Before" is c3272c20. Nothing here ran at full size. "After" precedes the return of [one write of the mark](../decisions/one-fsync-with-two-copies.md#design), about 7 µs per batch.

## By phase

µs per commit, from `perf record -g`, scaled to the means of three runs without it. A sample belongs to the first matching row of: collector, scheduler, archive, and then the innermost phase.
The floors are estimates for warm caches, with 0.7 batches per commit.

| Phase | Before: user | kernel | After: user | kernel | Floor |
|---|---|---|---|---|---|
| *For each request* | | | | | |
| HTTP, routing, admission, guards | 80 | 9 | 66 | 5 | 5 |
| The request's socket | 4 | 23 | 6 | 27 | 23 |
| Token and account | 19 | 0 | 17 | 0 | 2 |
| JSON and schema | 30 | 1 | 29 | 0 | 8 |
| Tree, frame and command | 65 | 1 | 65 | 1 | 12 |
| Signature | 57 | 1 | 46 | 0 | 31 |
| Apply | 61 | 2 | 66 | 1 | 15 |
| *For each batch* | | | | | |
| Raft | 33 | 0 | 33 | 0 | 0 |
| Writes of the logs | 13 | 22 | 12 | 21 | 10 |
| fsync | 3 | 82 | 2 | 54 | 65 |
| Three subscribers | 22 | 23 | 22 | 25 | 30 |
| The runtime's scheduler | 34 | 37 | 31 | 34 | 20 |
| The runtime's monitor | 11 | 23 | 10 | 18 | 0 |
| *In the background* | | | | | |
| Archive | 15 | 12 | 16 | 13 | 10 |
| Audits, collector and the rest | 44 | 5 | 36 | 6 | 5 |
| **Total** | **488** | **241** | **456** | **206** | **about 235** |

| Per commit | Before | After |
|---|---|---|
| CPU time in three runs, µs | 723, 732, 732 | 661, 659, 666 |
| System calls | 22.2 | 21.5 |
| Of those: `futex`, `epoll_pwait`, `nanosleep` | 6.3, 3.1, 2.4 | 5.9, 2.9, 2.1 |
| `fdatasync` | 1.37 | 0.83 |
| Voluntary context switches | 11.7 | 8.9 |
| Time in the kernel's run queues, µs | 2,290 | 1,980 |
| Write p50, ms | 5.0, 5.8, 6.0 | 3.4, 3.7, 3.7 |
| Write p99, ms | 27, 19, 21 | 21, 13, 11 |
| Freshness p50, ms | 11.8, 12.7, 13.1 | 10.1, 10.5, 10.6 |
| Freshness p99, ms | 34, 27, 28 | 39, 27, 22 |

The kernel's part is within a factor of two of its floor. The distance is in user code, probably because it runs once and is then evicted: the request's phases take 295 µs of user time here,
which is more than the whole commit of a saturated host, at 260 to 290.

## Each change

| Change | Its own gain |
|---|---|
| [One fsync, with two copies](../decisions/one-fsync-with-two-copies.md) | 706 to 682 µs, and a third of a write's time |
| The signature's nonce with the processor's SHA-256; the signatures are the same | 697 to 669 µs side by side; 12 µs by the profile, which I trust more |
| No Raft message that only repeats a commit index | Three members at 700 commits/s, with the previous row: 1,437 to 1,389 µs, and 25 to 24 context switches. I had hoped for 10%: the follower still wakes to apply. |
| Auditors share the decoding of a changed account | Not timed by itself. That decoding was 9 µs with five auditors, and 6.5% of a host with 28. |
| [Creates share a commit in a backlog](../decisions/creates-share-a-commit-in-a-backlog.md) | 18% more capacity after a pause, and nothing at ordinary load |
| A sole leader stops Raft's ticker | An idle host: 4.9 to 3.9 ms/s, and 110 to 67 context switches a second |

Three members at 6,000 commits/s through any, alternating: **472 to 486 µs before, and 451 to 478 after**, in six runs each. The memtable is 10% of that, the signature 8%, and forwarding with its sockets about 12%.

## Holding requests

Only larger batches would share the cold code and the cost of a batch. A prototype held each write, before any work on it, until the next multiple of an interval:

| Interval | Host, µs per commit | Relay | View | Freshness p50, p99, ms |
|---|---|---|---|---|
| None | 613 | 204 | 304 | 19, 48 |
| 10 ms | 597 | 197 | 294 | 27, 62 |
| 25 ms | 523 | 164 | 269 | 40, 72 |

So even 25 ms do not reach 500 µs, and they cost more freshness than the target allows. At 100 commits/s a short hold finds no second request, and adds a wake-up. It was not kept; it is one `time.Sleep` around the handler.
With saturated cores or a stalled disk, batches grow by themselves: such runs took 475 to 540 µs, at a freshness p99 of over 500 ms.

Not built, for their measured share: writing to subscribers from the committing goroutine (about 3%, and it needs writes that never block), and `O_DIRECT` (25 µs per batch, and one more wait for the disk).
Signing with precomputed nonces would save most of 46 µs, but a cloned VM would reuse one and reveal the key.

## An idle host

A trace of system calls showed a timer every 80 ms that woke no goroutine. The driver of a sole leader only stopped *receiving* from Raft's ticker, and the runtime keeps a ticker in its heap if it is reset after its last receiver has left.

The remaining 3.9 ms/s, measured after two minutes without writes, are about 20 events a second at 0.2 ms each: six requests to relays and the directory, 3.6 audits, three keepalives, the archive's record, and the timers of caches.
The requests are how a replaced group stops within a second. Reaching 2 ms/s needs long polls for them and for the audits, in three other roles.

## The archive

`archive-cost.yaml`, with the five variants at the same time. The log was on the disk, and the store a directory in memory with a delay before each read and write. Three runs:

| | Host, µs per commit | Write p50, ms | Write p99, ms | Freshness p50, ms |
|---|---|---|---|---|
| No archive | 334, 330, 334 | 9.3, 10.3, 8.8 | 52, 42, 53 | 21, 22, 20 |
| `async`, 1 ms | 352, 351, 346 | 9.4, 9.8, 8.8 | 52, 48, 52 | 20, 22, 20 |
| `async`, 30 ms | 344, 346, 347 | 10.0, 9.7, 9.0 | 58, 44, 63 | 22, 22, 20 |
| `sync`, 1 ms | 388, 387, 389 | 12.6, 12.6, 11.8 | 60, 44, 53 | 22, 22, 20 |
| `sync`, 30 ms | 369, 370, 365 | 64, 63, 63 | 117, 111, 124 | 66, 65, 65 |

Three more runs of the first three rows gave 340 to 351, 356 to 366 and 359 to 371 µs. Over all twelve comparisons **`async` costs 4.9% of the CPU time, between 3.0 and 6.4%**: at the limit of 5%, not safely below it.
About half is compression. The means of write p99 are 43.6 ms without it, 42.4 with 1 ms and 45.9 with 30 ms, so under 10%, but the shared disk set those tails. The runs have no snapshot, and no TLS to a real store.

`sync` costs 11 to 17% of the CPU time, and about one and a half uploads of latency: a write waits for the upload in flight, and then for its own.

## Sign-ups

A sign-up first executed an empty command, so that an outage of the archive would not create identities without accounts. That was two of its six log entries, and one of its three uploads. It is now skipped while
other commands wait for the archive and one has succeeded within half a second. 10,000 sign-ups at 16 hosts on eight cores, alternating:

| Version | Seconds |
|---|---|
| 68e91c97, without an archive | 4.1, 4.4, 4.2 |
| Before | 6.8, 6.5, 7.0 |
| With that change and one fsync | 6.0, 5.8, 6.8 |

**They still take 1.5 times as long.** I had expected a third less, and it is 8%. The directory and then the host each store a command, upload it and release it; those cannot overlap, because the account's first event needs a resolvable identity.
