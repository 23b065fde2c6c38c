# The event log's files

One implementation holds the relay's stream, each group's emitted events, and the Raft log. Measurements are from a
shared 32-core machine with ext4, at a load average of about 60; old and new alternated three times.

## A torn tail against corruption

A power loss can keep any subset of the unsynced blocks, so a valid record after an invalid one does not prove
corruption. Refusing to start in that case would need an operator after an ordinary crash; always truncating would
silently drop acknowledged events. Each record therefore states how much of its file was durable when it was appended.
Damage below any such mark is corruption, and anything else is a torn tail. Header checksums are salted per file, so a user's
record cannot imitate a header. Only the last group commit before a crash stays ambiguous. Closing that gap needs a second
fsync per commit (reasoned, not built); a clean shutdown seals the file instead.

The log never appends to an old file. That needs no truncation, which Pebble's `vfs` lacks, and a file's name (the
sequence number before its first event) preserves the numbering when retention has removed every event.

## Padding

A small append and fsync spends most of its time in the file system's journal, because it allocates a block and changes the size. Writing
up to 1 MiB of zeros ahead makes the following commits overwrites (18470a1). `BenchmarkCommit`, one 5 KB event per fsync, measured with a
fixed 1 MiB of padding:

| Logs on one disk | | p50, µs | p99, µs | CPU per commit, µs |
|---|---|---|---|---|
| 1 | append | 611, 626, 607 | 3,424, 3,137, 2,096 | 338-352 |
| 1 | padded | 244, 225, 266 | 1,590, 2,570, 1,813 | 168-202 |
| 40 | append | 2,854, 3,089, 3,061 | 7,979, 8,746, 9,016 | 253-287 |
| 40 | padded | 1,411, 1,654, 1,734 | 8,113, 4,930, 6,492 | 163-191 |

It writes each byte twice, so commits above an eighth of the padding skip it, and padding starts at 128 KiB to keep small logs small.
A log that has reached its retention overwrites trimmed files instead, and needs no padding ([write-stalls.md](../bugs/write-stalls.md)).

## Memory

The write buffer and the tail that readers share are the same chunks, so an event is copied once, and the garbage
collector sees a few large pointer-free objects. Chunks start at 4 KiB. The index has 16 bytes per 16 KiB of log, and is
built for an old file only when it is first read.
