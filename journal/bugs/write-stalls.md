# Periodic stalls of a host's writes

## Problem

On small virtual machines at 4,000 commits/s, a host stalled all writes for 200 to 400 ms about every 6 s, which set
the network's freshness p99. There were two causes, and the second showed only after the first was removed.

## File operations on the write path

I ran one host at that rate on a journaled ext4 with `discard`, in a loop file on a shared disk, and listed every system
call above 15 ms in an execution trace. Garbage collection, which was a suspect, did not appear in that list.

| Finding | Change (b2672bf) |
|---|---|
| Every 500 ms the event log synced about 6 MB, for 16 to 66 ms, and the Raft log's fsync waited about as long | A goroutine syncs events every 512 KiB |
| The applier itself synced a full event segment (23 to 27 ms), then created and removed files | `Append` only copies to memory, also across a segment's end; `Sync` does all I/O |
| `pwrite` blocked the appender and the applier for 50 ms at once, presumably behind the file system's journal | The same, and the next row |
| The Raft log allocated blocks throughout, and freed 128 MiB at once (by the code; no slow `unlink` was in the part that I read) | Trimmed segments are renamed to spares and overwritten, which also ends padding |
| Pebble only starts the writeback of tables, so the next fsync of any file flushes whatever the disk has absorbed (reasoned) | Tables are synced every 2 MiB, and removed at 128 MiB/s |

The changes were measured together. A new segment still costs the appender two more fsyncs per 64 MiB. Naming files by a
counter would let a spare be prepared in advance (not built).

A recycled file holds old records after its end. They fail the new salt, but the search for proof of corruption now
tries millions of offsets, so it also checks the payload's checksum.

## First touch of huge pages

With that version, a run on many machines had 7 stalls of 240 to 620 ms in 300 s, at intervals of up to a minute. The guess
was a compaction, but the largest changes of the store's size were at other times. The host's resident size matched: it rose by 120 to
280 MB within 5 s of each of the last five stalls, and its virtual size did not.

The Go heap was on transparent huge pages. On a virtual machine of the same kind, whose balloon driver returns free
memory to the hypervisor, touching 3 GiB of new memory took:

| Pages | ms per 2 MiB: median | 90th percentile | Worst |
|---|---|---|---|
| Huge, two runs | 8.3, 0.2 | 9.5, 10.7 | 11.9, 28.6 |
| Small, two runs | 1.2, 1.5 | 1.6, 1.8 | 3.3, 2.3 |

So a heap that reaches a new maximum by 200 MB blocks the goroutines that allocate for most of a second. The host no
longer asks for huge pages (116fcb7), which may cost some CPU ([host-cost-per-commit.md](../decisions/host-cost-per-commit.md)). The link between
the faults and the stalls is this correlation; I did not trace a stall on those machines.

Huge pages returned in 1501fec, with a goroutine that touches them before the heap grows into them.

## Result

`BenchmarkLatency` in `test/hostcost`, 4,000 writes/s for 20 s, 10,000 accounts, on a shared machine and disk. The new
version also has the cheaper commits of [host-cost-per-commit.md](../decisions/host-cost-per-commit.md).

| Method | Write p99 before, ms | After |
|---|---|---|
| Both at once, on one ext4 without a journal | 16, 26 | 12, 14 |
| Both at once, each on a journaled loop file | 46, 134 | 23, 99 |
| Alternating, on a journaled loop file | 5,986, 49, 142 | 3,744, 878, 510 |

The last row contradicts the others. The load average moved between 40 and 110 during it and the disk's other traffic was
not recorded, so I take it for noise, but it may also mean that more frequent fsyncs suffer more on a saturated disk.
On the small machines, the first change alone left a write p99 of about 30 ms in most seconds. They were not measured
without huge pages when this was written.
