# One fsync for a relay's frames, heads and cursors

## Problem

A relay stores two things for each batch: frames in its event log, and heads and cursors in Pebble. If a crash keeps
the frames and loses the heads, the relay verifies the same commits again and publishes them twice under new numbers.
If it keeps the heads and loses the frames, subscribers have a gap. Both are legal on the wire, and both cost every
consumer work.

## Options

These were reasoned about. Only the last was built.

| Option | Cost |
|---|---|
| Sync the log, then write Pebble without a sync | Pebble buffers its WAL in the process, so even SIGKILL repeats events. |
| Sync the log, sync Pebble, then publish | Two fsyncs in series, and the log needs truncation of its unpublished tail. |
| A one-member replicated group, as hosts have | No new code, but every frame is written twice: 44 MB/s more per relay at peak. |
| The store update as an event of its own | It takes a sequence number, so the stream has a gap after every batch. |
| The store update inside the batch's last event | A length prefix on each payload, which the stream server skips. |

## Choice

The last. The update is the encoded Pebble batch, about 190 bytes per commit, and a start replays the updates after the
store's recorded position. A batch without frames syncs Pebble instead, whose WAL then also holds every earlier update.

A torn write can still keep the first frames of a batch without its last. They were never published, and they appear
again later as duplicates. The test in `internal/relay/storage_test.go` loses power after complete batches only.

Sequence numbers start at the wall clock in microseconds, or above the last stored one. A relay that loses its disk
while its clock is set back can reuse numbers. Views do not depend on them for correctness.

`getCommits`, which a restored host uses, scans the log. An index by repository would cost each commit a random write
(9 µs, by the figure for Pebble) for a request that is rare.
