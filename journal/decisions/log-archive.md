# The log archive

## Problem

A host that lost its disks rebuilt itself from what untrusted relays had kept. Each kind of state needed its own carrier and its own merge, and
blobs, reports and read state had none. All of that state is already rows that one Raft log writes, so a copy of the log covers it without
code for each kind. [Starting with a record](start-decision.md) has the other half: who may start, and who restores.

## Design

The leader uploads committed entries as segments with consecutive numbers, each created only if absent. Two writers thus cannot both extend the
log, and a restore shuts out the former writer by taking the next number. Every failure of an upload, whether a lost response, a deposed leader's
segment or a fence, is handled in one way: find the end again and continue from there. The service's record lists the snapshots.

A restore needs no state machine. It installs a snapshot, writes the later entries into the local Raft log as committed, and appends one entry that
starts the new incarnation. The daemon applies them as after any crash. The command, an empty disk, an old disk and a backup all use that path.

### Which changes wait

| Option | Result |
|---|---|
| Every entry waits before it is applied | Rejected. It is `sync` below for every commit, and an outage of the store would stop the service. |
| Apply at once, and delay only the response | Rejected on paper. Followers serve and publish the change before it is archived, and a later commit can be signed with a key that a restore lacks. |
| Stall the applier at such an entry | Rejected on paper. One sign-up during an outage blocks every commit behind it. |
| **Two entries: prepare, then release or cancel** | Chosen. The log never blocks, and no member needs to know the archive's position to apply it. |

A restore releases what is still prepared. Canceling it instead would lose a change whose release was acknowledged and not yet archived. The price is that a
change which got 503 after an upload without a response can appear, if every disk is lost before the archive returns.

The first version of the releaser waited on the channel that every applied batch closes, which added a wakeup to each commit. It now has its own signal.

### Timelines

`--at` abandons a suffix, and an operator who chose too early a time needs to try again. Letting a later segment overwrite earlier indexes, as Raft's own log
does, cannot return to the abandoned branch. So each restore starts a timeline that names its parent and its last entry there, as in PostgreSQL. A timeline without a
parent continues from a snapshot. That one case covers a log that was trimmed in a very long outage, a backup that is ahead of the archive, and a damaged last segment.

Each entry has its own time. With a time for each segment, `--at` would be wrong by up to 400 ms, and by the whole length of an outage.

### Order of a restore

The state is downloaded before the incarnation is raised, so a wrong key or a damaged object leaves a running service alone. The restore then waits
3 s, in which a former service that reaches the archive stops and uploads its last entries. Without that last upload, a test lost 9 to 15 of 35 to 70 acknowledged commits.
The wait was at first skipped if the record listed no running process. The simulation interrupted a restore and repeated it: the first had cleared that list.

Injected failures found a fence written as segment 0, because a failed listing reset the variable that its retry started from.

## Measurements

`workloads/archive-cost.yaml`: one host, 3,000 accounts, 2,000 commits/s for 15 s, fsync on. The configurations alternated, three runs each. The
32-core machine had a load of 21 to 46 from other work, so **p99 shows only large differences**, and the limit of 10% is not resolved. The
stores of 1 and 30 ms are a directory in memory behind an injected delay. No write failed.

| Archive | Host CPU, µs per commit | Write p50, ms | Write p99, ms |
|---|---|---|---|
| None | 498, 554, 538 | 6.6, 7.5, 6.9 | 31, 241, 17 |
| `async`, 1 ms | 503, 553, 566 | 6.1, 6.0, 6.6 | 20, 57, 18 |
| `async`, 30 ms | 440, 542, 529 | 5.4, 6.3, 6.1 | 9, 16, 14 |
| `async`, a directory on the same disk | 528, 555, 544 | 6.0, 5.5, 6.0 | 16, 9, 15 |
| `async`, SeaweedFS on loopback | 561, 551, 541 | 6.0, 6.2, 6.0 | 206, 14, 17 |
| `sync`, 1 ms | 559, 642, 603 | 8.5, 7.6, 7.8 | 21, 11, 30 |
| `sync`, 30 ms | 565, 588, 588 | 55, 53, 54 | 170, 72, 76 |

`async` does not depend on the store's latency. `sync` adds about one and a half times that latency, because one upload is in flight at a time, and
about a tenth more CPU time. Concurrent uploads would save the half, but could leave holes in the log.

Those runs are too short for a snapshot, and suggested that the archive was nearly free. CPU profiles of 150 and 240 s, at 3,000 commits/s to SeaweedFS, showed otherwise:

| Snapshot when the log exceeds | Segments | Snapshots | HTTP | Share of the host's CPU time |
|---|---|---|---|---|
| The snapshot's size, and 256 MiB | 2.6% | 3.5% | 0.4% | 6.5% |
| **Four times its size, and 1 GiB** | 2.6% | 1.0% | 0.3% | 3.9% |

A commit is about 3 KB of log, and a snapshot costs about 10 ns per byte. So by calculation a large state costs 33 µs per commit at a factor of 1, and 8 µs at 4, for a restore that replays
four times as much. Reusing the segments' buffers changed nothing measurable. Compression is 1.5 of their 2.6%; leaving it out was not tried. The share is higher at saturation, where a commit costs
the host less; that was not measured.

An idle host of three members and its directory wrote nothing to the archive in 130 s.

## Retention

A snapshot has only the events of the last 10 to 20 s. All retained events would be most of its size, and would keep deleted accounts for another three days.
A relay that is further behind gets `OutdatedCursor` after a restore, and repairs. Even those few events can hold deleted data, and so can the segment in which
a snapshot starts. An idle service would keep them forever, so such a snapshot is followed by one more.
A model of a month of bursts and idle periods checks the window of `--at`, the three days, and the number of snapshots.

## Backups

A node with an archive sends a key for that one backup, derived from the archive's. The command can thus verify and encrypt without the operator's key.
Without an archive, the key is a file in the user's configuration directory. A key in the data directory, or the default administration token, would be lost with the disk
that the backup is for. A required flag would break existing backup jobs. The file names the path of its key, so the documented restore command works unchanged where that path exists.
