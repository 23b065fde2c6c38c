# A full disk

**Problem.** Six uploads of 50 MB filled a volume of 400 MB. The host exited, and then exited at every start, with three members too. Deleting
the account needs a running host.

| Option | Result |
|---|---|
| Fail the command whose write gets `ENOSPC` | Impossible. The write that fails is that of a log, a flush or a compaction, long after the command was accepted, and a follower cannot refuse an entry. |
| Only refuse requests below a threshold | Needed, but not enough. Another process can take the rest, and a compaction can need more than any fixed threshold. |
| A ballast file that is deleted when a poll finds little space | Rejected. The process that is filling the disk takes that space too, and a log's write can fail between two polls. |
| Floors for each kind of write, and a reserve that is released 4 MiB at a time by the write that fails | Chosen |

The order is the design: requests that add data stop first, then compactions, flushes, other requests, and last the logs. Pebble
repeats a canceled compaction or flush, so refusing a table's write with that error postpones it and frees its partial output. The guard is a
`vfs.FS`, so it covers every file of a role that opts in. A request pays for two clock readings, and one `statfs` is shared for 10 ms.

A group refuses growth while any responsive member is full. Going on with the majority would end that member, and members usually have equal disks.

**Tried on tmpfs volumes of 400 MB,** with one member and with three: uploads of 50 MB, and `dd` until no byte was free; with three also records of 800 KB.
No process exited, and reads and deletions succeeded, also after two kills of every member.

**What the first version got wrong.** It answered 507 before it had read the upload, and a Python client saw only a broken pipe. The host now
discards the body for up to two seconds first.

**Limits.** The Raft log that a member keeps for a restart, up to 256 MiB, is not trimmed early: two uploads of 50 MB without an archive left 113 MB of
400 free. 

**Relays and views** have no request to refuse, so their engine submits no change below the first floor, and the memory budget then stops its streams.
Pausing only the streams would have let identity changes through, but repairs and the audit would each have needed a pause of their own. Deletions wait too,
because commits are applied in order. A relay first trims its log, which is most of its disk and can be recomputed, so the size of the disk is one more bound of its retention.

## Second round: every writer has a floor

Independent tests ended nodes in nine ways. Each was a writer without a floor, or a reserve that did not hold on ext4. The rule about groups above, and the release of 4 MiB at a time, are replaced.

**A log's write waits instead of failing.** That makes a forgotten writer cost writes and not the process. It is only the last resort, because a node without any space cannot restart.

**Handing out the reserve.** Freed blocks belong to whoever allocates first. I first shortened the reserve, synced it so that ext4 would reuse the blocks, and repeated the write. That passed every script, whose other
process fills every 50 ms. With one that fills every 2 ms, a directory lost its whole reserve at its first restart. Writes of 4 KiB that succeeded after a release of 8 KiB, on a loop device:

| The other process | Sync before the write | No sync |
|---|---|---|
| `fallocate` every 50 ms | 667 of 677 | 1,102 of 1,103 |
| `fallocate` every 2 ms | 172 of 498 | 993 of 995 |
| Appends every 2 ms | 36 of 885 | 903 of 903 |
| Appends without a pause | 7 of 1,064 | 823 of 826 |

My guess had been that the race cannot be won, and that files would have to be renamed out of a pool of preallocated ones. But ext4 makes a writer wait for the journal's commit itself, and my sync only let the other process
queue first. The write now claims its blocks with one `fallocate` right after the truncation. Against the 2 ms process, a restart of a directory then cost 0.2 MiB, and 136 of 136 releases of a host were won.

**Groups.**

| Option | Result |
|---|---|
| The fullest member decides, now also for deletions | Rejected. One disk stops a group that has a majority. |
| A full member blocks in its write, as with a blocked disk | Rejected. It spends its reserve first, and then cannot restart. |
| It drops the entries that it has no room for | Chosen. Raft tolerates lost messages. It keeps 64 MiB while the leader has a majority with space, and 4 MiB otherwise. |

The leader learns a follower's space up to half a second late, so it spends a quarter of the announced headroom in each tick. A member of an earlier release announces no bytes, and still stops growth.

**Reservations are upper bounds,** 8 KiB for each write where a scattered deletion takes about 2.5 KiB. A request that only other reservations keep out therefore waits for them, and is not refused.
They are taken after the body is parsed: before that, slow clients could reserve a whole disk.

**Freeing space.** The Raft log can go only after a flush, so the reserve grows to cover the memtables. A fixed reserve of that size would cost every idle node up to 256 MiB.
I had expected Pebble to drop the tables of a deleted account without writing, and it did not: with 32 MiB available, none of 282 MiB was freed in 90 s. The reserve therefore covers a compaction too.

**Limits.** A `file://` archive does not write through the guard. It gets up to a quarter of the reserve after a failure, which a process that fills the disk continuously takes first; that is then an outage of the archive.
