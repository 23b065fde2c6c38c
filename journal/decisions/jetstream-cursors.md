# A Jetstream cursor over many partitions

## Problem

A Jetstream client resumes with one number, the `time_us` of its last event, on any server. A view has a feed for each partition, with offsets and no times.

## Options

| Option | Verdict |
|---|---|
| The time of the commit's revision | A host's clock; a repair arrives with an old one. Not ordered. |
| A query node numbers events and keeps them | Query nodes store nothing, and the cursor would fit one node. |
| Send events as they arrive, and rewind a few seconds on resumption | Loses the events of a partition that was further behind than that |
| Merge the feeds by a replicated time | Chosen |

A change carries the time of its command, which never decreases in a partition. Heartbeats carry a watermark, which the leader derives from its commands in flight,
so an idle partition costs no Raft entry. The merge is by time and slot, and so is the same on every node. An event gets its change's time, or 1 µs more than the
previous event, before filters apply. A resumed stream repeats that numbering from one second earlier.

The costs: an idle partition delays events by a heartbeat or two of 100 ms, an unavailable one pauses the stream, and clock differences between leaders add to the delay. If a leader's clock
was more than a minute ahead, the next leader steps back, since the stream would otherwise wait for that time.

I expected clients to drop an event whose time does not increase. `@atcute/jetstream` 2.0.0 only keeps its cursor then. Unique times are still what makes a cursor exact.

Compressed frames use no dictionary, because Jetstream's is not ours to copy. Version 2 of the protocol is not served.

From format 5 on, times advance by 5 µs; see [jetstream-refuses-a-delivered-cursor.md](../bugs/jetstream-refuses-a-delivered-cursor.md).
