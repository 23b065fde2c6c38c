# The replicated write path

Measurements are from a shared 32-core machine at load averages of 50 to 140, so absolute times are inflated. Old and new
ran side by side three times. `BenchmarkPropose` produces the per-command figures.

## One fsync

A command changes three things: the Raft log, the store and the emitted event log. Only the first is synced before the
acknowledgement. Pebble runs without its WAL, the applied position is in the same batch as the effects, and a restart applies the
rest of the Raft log again. Two orderings make that safe:

- The event log must not be behind the flushed store. Pebble flushes on its own, and its `FlushBegin` callback holds the database's
  mutex and cannot fail, so the hook is in the file system: creating a flush's table first syncs the event log.
- The Raft log is trimmed only to the position that a durable-only iterator reads from the store.

Replay was first bounded in bytes alone, which was a wrong guess: a delete is about 50 bytes of log and much apply work, and a view killed during a purge
took 10 to 39 s to restart. The store is now also flushed after 2 s of apply time.

A snapshot offer only tells the follower to download the leader's current state. The applier installs it as one Pebble ingestion, with
range tombstones inside the tables, and then informs Raft. Events are appended first, since an event log ahead of the store
is already a valid state. No step needs a handshake between goroutines, and backup and restore are the same code.

## Where the time goes

With 5 KB commands that are also emitted, one member used 46 µs of CPU per command, of which 42% was system calls, mostly copying 10 KB into
the page cache. I expected the indexed batch to dominate commands that write. It did not: with 200 random keys per
command, inserting into the 128 MiB memtable was 56% of all CPU time, about 3.5 µs per key, nearly all of it in the skip list's search.

| Change, by itself | Shape | Before, µs of CPU per command | After | Kept |
|---|---|---|---|---|
| Sort each batch before commit (951e55a) | 200 random keys | 973, 1,029, 1,011 | 826, 804, 799 | No |
| The same | 2 reads, 6 writes | 63, 64, 72 | 63, 68, 69 | |
| The same, with 4 MiB batches instead of 512 KiB | 200 random keys | 826, 804, 799 | 728, 749, 774 | No |
| Index writes only when a read needs them (e90d52d) | 10,000 ascending keys | 6,403, 5,441, 4,742 | 4,686, 4,770, 4,387 | Yes |
| The same | 2 reads, 6 writes | 54, 58, 52 | 52, 55, 51 | |
| One system call per batch of messages (b2943d5) | 5 KB, three members together | 130, 133, 129 | 125, 126, 127 | Yes |

Sorting was reverted (02006a5): it helps only large random batches, and the indexer's backfill sorts its own writes over a much larger window.
Ascending keys cost about 0.32 µs each in the applier, so one applier takes about 3 million a second. Committing parts of a batch in
parallel would hide the cache misses, but readers would see part of a command (built later for views: `parallel-commit.md`).

Pebble v2.1.7 panics in a compaction (`skip=true, but iterator is at iterPosNext`) when a deletable merger drops a key that was
merged over a value. A seeded model test of counters found it, so a counter that reaches zero stays stored.

## Failover

The election timeout is 400 to 800 ms: short enough for the one-second goal, and counted in ticks that a stalled process drops, so
that its own stall does not look like a lost leader. A crashed process closes its connections, which is a much earlier signal. Followers then forget the
leader and campaign in a fixed order; pre-vote makes a false alarm harmless. `BenchmarkFailover`, a real three-member host, from the signal
to the first write acknowledged through a follower:

| Fault | Runs | Median | Worst |
|---|---|---|---|
| SIGSTOP, which needs the timeout, as a dead machine does | 10 | 499 ms | 779 ms |
| SIGKILL, early campaign only if the term was older than one timeout | 10 | 58 ms | 538 ms |
| SIGKILL, early campaign unless the term has changed since | 12 | 53 ms | 113 ms |

An idle member of three used 22 to 28 ms of CPU per second and 12 MB, as a whole host process with a relay and a view attached. A standalone member stops its Raft clock.

`workloads/failover.yaml`, scaled down to one host, 5,000 accounts and 4,000 commits/s, ran once (load average about 55). No write failed, though the load
generator repeats a write after an error and did so 1,030 times over all four faults:

| Window | Write p50 | Write p99 |
|---|---|---|
| Before any fault | 14.9 ms | 149 ms |
| A follower is down | 4.0 ms | 70 ms |
| The leader is killed, and restarts 5 s later | 23.2 ms | 927 ms |
| Rolling restart | 7.9 ms | 1,188 ms |

The first two differ mostly by the machine's other load. In the leader's window the worst second came with its restart, not its failure. The load
generator sends to every member, and the restarted one accepted connections for about 600 ms before it had opened its files. Opening read the Raft log twice, once
to index it; sequential readers now skip the index (f21ccd5), which took `BenchmarkReplay` of 100 MB from 91, 95, 92 ms to 47, 42, 45 ms. The workload was not repeated after that.

## A three-member host at saturation

In `workloads/replicated-host.yaml` two thirds of the writes arrive at followers and are forwarded. At 10,000 commits/s, with 2,000 of them to one
repository, write p50 was 4.1 ms and p99 59 ms, and none failed (one run, load average about 40). The goal of 20,000 was not reached in any run on the shared machine: throughput followed
the CPU share that the members got, from 10,200/s on 6.3 cores to 18,600/s on 11.

The applier is the one serial stage. It used about 32 µs of CPU per commit, which bounds a host near 30,000 commits/s; Pebble's memtable was 40% of that. An execution
trace showed it also waiting 260 ms of 4 s for the group's mutex, behind handlers that looked up the leader or queued a proposal. Those now use atomics and a mutex of their
own (8e1f92e). Alternating runs, all three members together:

| | Commits/s | µs of CPU per commit |
|---|---|---|
| Before | 17,757, 16,968, 16,128 | 623, 628, 606 |
| After | 13,380, 18,614, 18,076 | 617, 591, 570 |

The gain of about 4% in CPU is small beside the noise in throughput. Overlapping a batch's memtable insertion with the next batch's commands would shorten the serial stage
further, but state machines rely on their commit callbacks running before the next command (not built).

After the changes in [host-cost-per-commit.md](host-cost-per-commit.md), the leader's applier takes about 21 µs per commit of 5 KB, the whole leader 290 µs and a
follower 126 µs (profiles of `BenchmarkSaturation -members 3`, at 7,800 commits/s on six shared cores). By those figures 20,000 commits/s needs 6 cores for the leader
and 2.5 for each follower. That rate was not measured.

## Forwarding over one connection

A follower opened one tunnel, with a TLS handshake, per concurrent request. Under a burst of signups on a one-core machine, 806 requests waited for dials that timed
out and were repeated, and throughput fell to 10 accounts/s. Requests now share one HTTP/2 connection (4bedc05). With all three members on one core, 2,000 concurrent
requests complete in 3 to 4 s, start-up included. A bounded pool of HTTP/1 tunnels was rejected without building it: a purge would fill it, and other accounts' writes
would wait on the follower, where they have no priority.

It costs CPU. At a load average of 120, the three members together took 519 and 480 µs per commit before, and 614, 728 and 570 µs after; the earlier version also had
the HTTP loop that was removed. Clients that follow `Mumble-Leader` are not forwarded.

## An idle member

Four idle hosts of three members with `GOMAXPROCS=1`, three relays and one view, for 15 s, one run each. Nearly all of the time is the cost of waking. A follower that hears
from its leader now sleeps for six ticks and a leader for two; probes and keepalives scale with the election timeout; and maintenance runs only after commands (245126c).

| Election timeout | ms of CPU per second, before | After | Bytes sent per second, after |
|---|---|---|---|
| 400 ms | 22.9 | 10.5 | 2,500 |
| 1 s | 15.7, 10.4 | 6.6 | 1,700 |
| 2 s | 12.0 | not run | |

Only the 10.4 ran at the same time as the new version, so the gain is about a third, not a half. A member has 8.6 MiB of anonymous memory (11 with huge pages) and 172 KiB on
disk. Failover is as before: a median of 60 ms after SIGKILL and 513 ms after SIGSTOP, and at worst 73 and 645 ms, in 8 runs each. Every audit of a replicated host still costs a
round of heartbeats, because that read is linearizable.
