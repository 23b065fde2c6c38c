# A relay on the Raft layer, without writing its stream twice

## Problem

A relay was one machine. When it lost its disk, every standard subscriber got `OutdatedCursor`. A group needs the frames in a Raft log, but a
single relay must get no slower, and its frames are its disk traffic: 23 MB/s at 8,000 commits/s, and 370 MB/s at saturation.

## Options

Only the last was built. The costs of the others follow from the sizes, and were not measured.

| Option | Why not |
|---|---|
| Promote a mirror by hand | A mirror has no heads, cursors or bans, and publishes before its disk has an event. |
| The ordinary group, also for one member | Each frame is written to the Raft log and to the events. Three relays at peak would add 70 MB/s to a shared disk. |
| Keep the former storage for one member, and add a group beside it | Two stores, witnesses and recoveries, and a conversion whenever a relay grows. |
| One member syncs its events and a Raft log without frames in parallel | Two fsyncs for each batch, and a recovery for each of the two torn cases |
| **A group whose leader supplies each command with its events. A standalone member syncs the events in place of the Raft log.** | Chosen |

The relay has one sink, one session and one state machine, whose commands are blind writes. The difference between one member and several is in
[eventcommands.go](../../internal/storage/replication/eventcommands.go). A standalone member puts the command in the last event of its batch, which is what
[the former relay did](relay-durability.md). So the migration moves two directories and writes a position, and a replay of an old log is an ordinary start.

- Unlike the indexer's, these commands carry no session ID. A proposal names its leadership, and is refused in any other. A rejection in the state machine would come too late, because a standalone member has already appended the events.
- The event log now discards a torn batch, which was never published. That replaced the relay's table of published frames without a head.
- The heads still collect in memory for 10 s. The log position is among those rows, so the store alone is always an earlier, consistent state.

## What the tests found

**A failover repeated `#identity` events.** A host's cursor is stored every 100 ms, and such an event changes no head that would show the duplicate. A restart had always done that.
A cursor in every batch would not suffice, because one deferred commit holds it back. A high-water mark would drop an event that was received and not yet published. The checkpoint now has the last 256 republished ones of each host.

**Views stayed on a follower**, which has no [provisional commits](provisional-commits.md), and waited a second for a paused leader. A view now asks the other members for their leader every 200 ms.

## Measurements

One machine that other work overloaded, with reserved processors and a shared disk. The versions alternated, and every run is listed.

| One member | Before | After |
|---|---|---|
| `test/relaycost`, 100,000 accounts, 8 processors: V per commit | 1.267, 1.317, 1.333 | 1.309, 1.327, 1.335 |
| The same, commits/s, in the order after, before, after, before, after; an earlier run before gave 76,500 | 66,500, 49,400 | 64,700, 51,300, 55,800 |
| 8,000 commits/s from two hosts to one view on 8 processors: µs per commit | 92, 91, 91 | 90, 94, 88 |
| The same, median freshness minus the median write, ms | 15.8, 15.5, 17.1 | 18.8, 15.9, 23.7 |

The last row is the one that may show a loss. Those processors were saturated, and the median write, which involves no relay, was also higher in the two slower runs.
On 12 processors the same figure was 12.1, 13.6 and 16.1 ms for c3272c20, and 12.6, 12.6 and 11.9 ms for a later commit with this change.

| The same load on 12 processors, 12 s | One member | Three members on that disk |
|---|---|---|
| Freshness p50, ms | 22.7, 20.3, 20.8 | 27.7, 31.5 |
| Freshness p99, ms | 63, 47, 70 | 108, 90 |
| Write p50, ms | 10.1, 7.7, 8.9 | 12.7, 15.4 |
| Relay, µs per commit, all members | 98, 105, 101 | 176, 163 |

A third run with three members met a stall in which the hosts' writes took up to 8.6 s, and is no measure of the relay. A view does not wait for the relay's log, so I attribute the difference to six
times the relay's disk traffic beside the hosts' fsyncs. Separate disks were not measured, nor was the delay of a standard subscriber, which does wait for a majority.

| Slowest freshness when the leader, one run each | A view stays on its member | It follows the leader |
|---|---|---|
| Is killed | 166 ms | 112 ms |
| Is paused | 1,700 ms | 860 ms |
| Has a blocked disk | 1,203 ms | 589 ms |
| Median in the 3 s after the pause | 37 ms | 23 ms |

The slowest read during the faults fell from 737 to 17 ms. No write or read failed.

### `relay-leader-faults.yaml`

One run at full size on 20 reserved processors, and four with 6,000 accounts, 2,500 commits/s and 1,250 reads/s on 12. All nodes shared one disk with other work. No request failed, and no answer was wrong.

| Slowest request, ms | Full size | Reduced | Limit |
|---|---|---|---|
| Write, before the faults | 561 | 66, 67, 52, 41 | |
| Write; read, when the leader is killed | **499**; 78 | 156, **443**, 38, 192; 35, 234, 17, 20 | 300 |
| Read, when it is paused | 870 | 561, 637, 768, 589 | 1,000 |
| Read, when its disk is blocked | 448 | 43, 22, 25, 23 | 2,000 |

Two runs failed, both by a write, which involves no relay. At full size a write was slower before any fault. In the reduced runs the slow writes came 2 to 4 s after the killed member's restart, not after the kill.
In two runs that restarted it after the window, the slowest write in the window took 63 and 68 ms. So I attribute them to that member's catch-up on the hosts' disk and processors, and changed nothing.

## What stands in the way

A pause costs the election's 400 to 560 ms, up to 200 ms until a view asks, and the new engine's start. A new member must copy all retained events, 32 GiB by default,
before it votes; it could vote first and fetch those afterwards.
