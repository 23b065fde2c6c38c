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
