# The host's write path at ordinary load

A commit cost a host 1,030 µs in `peak.yaml`, against 200 at saturation. Most hosts there take under 200 commits/s, so nearly every commit
has a batch of its own, and runs on cold caches. The target was 500 µs. **It is missed**: the changes below save 15% in a small copy of that workload, and 21% in `peak-short.yaml`.

## Method

Six hosts with the skew of `peak.yaml`, 1,250 commits/s in all, three relays, one or two views, 6,000 accounts, frames of 2.7 KB, a directory as the archive,
and 20 s. The machine was a VM with 32 cores, shared with other work at a load average of 30 to 130, so consecutive runs differ by 15%. The versions therefore ran
**at the same time** on the same 12 cores. Each row is one such run. The relays agreed within 2% unless stated, and no run had a wrong answer. The single changes were not timed at full size.

With all of them, `peak-short.yaml` on an idle machine with 32 cores cost a host 790 µs per commit, against 1,000 for 68e91c97. That build has changes of relays and views too.

## Each change

| Change | Host, µs per commit, without / with | Remark |
|---|---|---|
| A filter of request IDs | 818 / 756 | It replaces three reads of the store. One of those had just been added for [restores](../bugs/restore-forgets-request-ids.md). |
| Stages without a goroutine of their own, and no linger | 734 / 779; on overloaded cores 610 / 633 | **A loss of CPU time**, and 4% in the relays. Write p50 fell from 4.5 to 3.1 ms, and freshness p50 from 25.4 to 23.0. The two parts were not timed apart. |
| Timer slack of 1 ms for the runtime's monitor | 779 / 745; 633 / 601 | Relays and views gain 3%. I had expected 12%: the previous row had removed most of its wake-ups. |
| No timeout and fewer probes for a write that need not wait; datetimes of any precision without a regular expression; periodic tasks on one tick | 646 / 618 | The scheduler's probe wrote to a pipe, and so woke a thread, for nearly every commit. |
| All of them | 725 / 618 | Write p50 3.8 / 2.5 ms, p99 12.6 / 8.9; freshness p50 21.1 / 19.3. |

**The filter.** Every member adds each digest to a Bloom filter as it applies it. A leader scans the older rows in the background, and reads the store until that has ended. So it is right in every
term, and a restart does not wait for it. It takes 2 to 8 bytes per request, for up to 4 hours.

**The stages.** The driver, the appender and the applier were three goroutines. Now the goroutine that ends a stage continues with the next, and wakes a worker only if both stages can run.
On a sole voter that goroutine is the request's own. Context switches fell from 24 to 15 per commit, in runs with four and two views.

**The linger** held commands for 5 ms above 400 writes/s. A batch now takes what arrived during the previous one. In a group, the next batch waits for the previous one's commit,
unless that came over 4 ms after the leader's fsync, so distant members keep several in flight. On busy cores the run queue forms the batches that the timer did, and with spare cores
freshness matters more than CPU time. The version with the linger is the parent of "Run the log's stages on the goroutine that has the work".

## What did not help

| Attempt | µs, without / with | Verdict |
|---|---|---|
| The program's text and constants on anonymous huge pages | 668 / 696 | I guessed that TLB misses made cold code slow. The kernel probably had the file on huge pages already. |
| Pebble's memory on huge pages | 668 / 664 | No gain |
| `GOMAXPROCS=1` | 668 / 615 | Write p99 rose from 24 to 40 ms, and a password hash would block all writes. |
| `O_DIRECT` for the mark; for the log too; with `O_DSYNC` (a C loop, CPU time per batch) | 113 / 116; 113; 109 | No gain on this disk. The log's fsync alone takes 67. |

**The second fsync stays.** With one copy of a batch, a sector that was lost after the fsync cannot be told from one that was never written. Two copies in one file share a truncation,
and two files need two fsyncs. It costs about 6% of a commit, and the time of one fsync.

## The remaining distance

A profile before the last row of changes, scaled to 620 µs:

| Part | Share | µs |
|---|---|---|
| Per batch: the log's write, the mark and both fsyncs | 17% | 105 |
| Per batch: the runtime's scheduler and monitor | 14% | 85 |
| Per batch: three subscribers | 8% | 50 |
| Per batch: Raft | 4% | 25 |
| Applying, of which the memtable is half | 10% | 60 |
| HTTP, with its system calls | 14% | 85 |
| Token, JSON and schema | 6% | 40 |
| Tree, frame and command | 9% | 55 |
| Signature | 7% | 45 |
| Archive, audits, collection and the rest | 11% | 70 |

The estimated floor of 100 µs, and 200 per batch, adds up costs with warm caches. The batch is near it, at 265. The request is not: the same code takes under 150 µs at saturation, and no function in it exceeds 3%.
At these rates only fewer, busier hosts, or a delay before the work, would change that.

## Forwarding

A follower sent each write to the leader as an HTTP/2 stream, through a reverse proxy, to a new goroutine. That was 30% of a group's time, and stack growth alone 5.6%. Small writes of records now take
a second tunnel, as frames that share writes, to reused goroutines. Its share is about 9%. HTTP/2 stays for large or streamed requests, and for a leader of the previous release.

| Three members, 6,000 commits/s through any, 8 cores, alternating | µs per commit, all members | Write p50, ms | Write p99, ms |
|---|---|---|---|
| Before | 659, 636 | 10.6, 11.8 | 55, 42 |
| With everything above | 485, 511 | 6.2, 4.7 | 42, 53 |

**The target of 450 µs is missed.** The tunnel was not timed by itself.

The memtable is now the largest part, 10% over three members, followed by the signature and the Raft messages.

## A purge

17,000 random deletes/s, 200 per commit, from repositories of 50,000 posts, 5 s after their load: 53 µs per delete before, and 49 after a hash table for CIDs replaced two sorts and the node cache's map.
**That is far from the floor of 12.** The profile before it:

| Part | Share | What would remove it |
|---|---|---|
| Rows of stored nodes: building, memtable, compaction | About 25% | Storing no nodes during a purge. A load already rebuilds a tree that has none. But each proof would then scan the repository, a task would have to store them again, and it needs a format step. Not built. |
| Decoding nodes, and the cache of their blocks | 14% | Keeping the decoded tree, at three times the memory. The hash table took part of this. Not built. |
| Editing, encoding and proving | 17% | The sorts, which are gone |
| The archive | 9% | Its compression is two thirds of that. Without it the archive would be about 40% larger. Kept. |
| Two logs | 7% | One log |

Single deletes at 10,000/s cost 189 µs each before all changes and 166 after (one run each). They were not run at 50,000/s.

## An idle host

With three relays and four views, an idle host took 6.8 ms/s and 240 context switches a second. With the timer slack it took 5.0 and 170. With its periodic tasks on one tick, and
slower keepalives, it took 5.1 and 120 (one run each, at different loads of the machine). **The target of 2 ms/s is missed.**

What remains is mostly the protocol: each second a host asks the directory twice and each relay once, and reads its record in the archive. Those checks are how a replaced group stops within a second, so
I did not slow them. Long polls at the relays and the directory would keep that bound.

## Overload

| Workload, unchanged, one run each | Before | After |
|---|---|---|
| `host-retry-storm` on 8 cores, so with `GOMAXPROCS=4` for each member | Not run | Passed, with no failed write |
| The same with two cores of its own for each member | Never recovered; 2,375 writes failed | **Failed**: normal after about 12 s against 10; 8 writes failed. This run precedes the last row of changes. |
| The same without cores of its own, at a load average of 70 to 100 | Not run | **Failed**: no write failed, but p99 stayed at 590 ms |
| `host-overload` | Not run | Passed |
| `host-pool-overload` | Passed; 79,287 writes failed | Passed; 58,811 failed |

`host-pool-overload` first failed in one of two runs. The faster host nearly kept up, and its waiting accounts swung between 0 and 250 with each batch of the log, so they were
above the threshold of 64 only half of the time, and it never refused. An excess now lasts 100 ms after its last moment. That has a price: without refusals 0 and 9,543 writes
failed, but the median write took 5 to 10 s during the overload, instead of 0.4.

## Loading accounts

Loading `peak-short.yaml` took 45 s longer than before the archive. With 40 hosts and 20,000 accounts, one run each:

| Version | Creating accounts, s | Loading records, s |
|---|---|---|
| 68e91c97 | 4.1 | 14.4 |
| With the archive | 8.3 | 13.2 |
| The same, with the archive in memory | 6.8 | 13.3 |

So sign-ups take twice as long, which is 21 s for 100,000, and a third of that is the archive's fsyncs. Each needs two log entries and an upload in the directory, and again in its host, where few sign-ups share them.
That is the price of never losing an account. The other half of the 45 s did not show at this size.
