# A commit waits for one identity barrier

## Problem

A commit waited for the relay's barrier and fsync, and then for the view's. A view does not trust its relays, so the first pair protects only other subscribers.
Between sites it took 90 of 371 ms.

## Options

| Option | Result |
|---|---|
| Log first, and filter the standard stream after the barrier | Rejected. The relay's heads would include commits of a former host, and every reader of the log (mirrors, `getCommits`, replay) would need a durable filter. |
| Forward from the socket, unverified | Rejected. A view slows down a relay that sends invalid frames, so any host could make honest relays look bad. |
| A second stream of early frames, and announcements on the first | The same bytes plus an announcement, two connections, and no order between them for the cursor. |
| Verified frames on the same connection, in place of the logged event | Chosen |

A provisional frame carries the `seq` of the last event that the session has covered. The view finishes the inputs of one connection in order, so when a later `seq` is stored,
the provisional commit before it is too. **The view needed no code for this:** it gets an ordinary frame whose `seq` repeats, verifies it, and waits for its own barrier, so P2 is decided where it was.
A frame without a `seq` was the first idea, but the spool stores and restores frames by it. After an idle 250 ms, an announcement brings the cursor to the end.

The relay forwards only what it expects to apply: a commit that is not bulk, of an active and synchronized account, verified in the head's epoch, which continues the head through commits that were forwarded too.
Requiring that no earlier commit of the account is still unstored would keep the order exact, but a busy account would never return to the fast path between sites. The view's reorder buffer covers that case.
A session that has a backlog, or is 4 MiB behind, takes everything from the log. All sessions share one table of forwarded commits, and each keeps only an interval of it.

It also takes the relay's fsync off the path, and with it that disk's tail.

## Through a mirror

At first a mirror passed no provisional commit on. On 33 machines the farthest view then had a median of 356 ms, where one hop, one barrier and the client's
distance give 250. Every view of the whole network is behind a mirror, which needs both the early copy and the relay's exact log.

| Option | Result (reasoned) |
|---|---|
| A second subscription, for provisional commits | Twice the bytes between sites, where one connection with default buffers barely carries the stream. On a local network the two race, and a view gets both copies. |
| Both copies on one connection | No race, but the same bytes |
| The early copy, and then an announcement from which the mirror rebuilds the event | Chosen: about 130 more bytes per commit. Both ends keep the same table of copies, and the server announces only an event that its copy yields exactly. At first it announced every commit that it had once forwarded; a relay that logged one twice then ended its mirrors' connections. |

[where-the-time-goes.md](../measurements/where-the-time-goes.md) has the measurements.

## Measurements

On one machine, together with [one copy of each frame](one-copy-of-each-frame.md): freshness p50 19.7 to 17.2 ms ([barrier-pacing.md](barrier-pacing.md) has the runs). In virtual time with round trips of 100 ms,
a commit takes one hop and one barrier: under 170 ms, against 252 ms from the log (`TestViewTakesBlocksFromOneRelayAndSurvivesItsFaults`). Three real sites were not measured.
