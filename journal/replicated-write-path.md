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
parallel would hide the cache misses, but readers would see part of a command (not built).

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
