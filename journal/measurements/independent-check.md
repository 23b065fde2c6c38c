# Independent check of the promises

`mumble check` and the fault tests were written together with the daemons, so one misunderstanding could hide in both.
`test/independent` was written apart from them, from the promises alone. It uses public HTTP interfaces, the command line
and indigo, and takes only the launcher from the product. The daemons' source was read only to explain a finding.

**Result:** in 611 faults under load, 124 of them on separate machines, no acknowledged write was lost, no host or directory
read was stale, no chain forked and no sequence number was reused. One wrong answer was found and fixed. Of two defects of
availability, both are fixed. After the later optimizations, 414 further faults
on one machine and a reading of the changes found two more wrong answers (findings 9 and 10). The 217 of those faults that followed the fixes showed no violation.
[The final code](#the-final-code), 8b05e41, showed none in 12 faults on separate machines and 27 on one, at a light load.

## Promises and rules

| Promise | What the checker requires |
|---|---|
| P1, durability | Each acknowledged commit is in the chain with the requested operations. Every member exports the head at the end. |
| P1, receipt | The bytes of `commit.block` in each response have the CID of the verified commit. Since run V. |
| P1, linearizability | No read from any member is older than a write, read or published frame that ended before it started. `swapCommit` holds. |
| Refusals | Commits match requests one to one. A 4xx or "had no effect" response has no commit. |
| Signed chain | Each `prev` is the preceding commit, each root equals the one recomputed from the operations, inversion passes, keys follow the directory's log, and revisions increase within an epoch. |
| Directory | Submissions, `/log/last` and `/export` are linearizable, and no log forks under competing writers. |
| Streams | A number names one frame, across a host's members and across a relay and its mirror. No host skips a commit. Relays carry only commits of the chain. |
| P2 | Every reported revision is a signed commit of the chain. No write is signed with a key that the directory had replaced. |
| P2, former host | A real host is disconnected from the directory and keeps signing after a move from a backup, while the views read its stream directly. None of its later revisions is shown, and the views end at the new host's root. |
| P2, forging relay | Around each commit, the views' only relay sends a copy with altered records, a copy signed by another key, and a replay. Every other rule still holds. |
| P2, no directory | While only the views cannot reach the directory, they keep their revision, answer `NotYet` for newer ones and report a growing age. Afterwards they converge. |
| P3 | Every post and profile, at any depth, equals the repository at its `repoRev`. A response has one revision per repository, and its lists are complete at that revision. A query node's revision never decreases, across restarts and lost disks too. |
| P3, reposts and blocks | A feed has exactly the reposts whose post exists, and no author who blocks the viewer or is blocked. `getRepostedBy` and `getBlocks` are exact. |
| P3, paging | An item that exists at every revision from a list's first page to its last occurs exactly once. Checked for author feeds, timelines, replies and record listings. |
| P4 | `Mumble-Min-Rev` gets that revision or later, or `NotYet` with `Retry-After`. The revision and identity age headers are present. |
| P5, convergence | Without being asked for it, every query node reaches every head. Listings recompute to the signed root, and counts equal lists. |
| P5, minimal repair | With the relay down, 3 of 12 accounts write. Each view's own counters show 3 fetches of commits and no export. |

## Method

The network is `test/independent/topology.yaml`: a directory and two hosts of three members each, two relays with a mirror
each, a single-process view, and a view with two partitions of three members and two query nodes. That is 22 processes.

Open-loop clients send 120 to 200 writes/s and 4.5 times as many reads, to random members and query nodes. There are 24 or 60
accounts; two get a quarter of the writes, and up to eight rotate their key or migrate every few seconds. Every record is unique
and every list fits one page, so each response can be compared in full. Since run O, four further accounts have about 160 replies each in one
thread, which are created and deleted 40 at a time while clients page through them. A subscriber follows every host member, relay and mirror.

Porcupine is not used. The signed chain fixes the order of writes, so linearizability reduces to a comparison with real-time
order, which needs no search and gives a counterexample of two entries. The test plants fifteen errors in a real history, and
requires the matching rule to report each.

```sh
go run ./test/independent/verify -binary ./mumble -topology test/independent/topology.yaml -duration 5m
```

## Runs

Runs A to H have all nodes on one machine (8 cores, for A a shared one with 32). Runs I to M have three virtual machines of 4
cores, each with one member of every group, and the clients on a fourth. Read counts are of successful responses.

| Run | Commit | Faults | Acknowledged commits | Host reads | View reads | Notes |
|---|---|---|---|---|---|---|
| A | c47fd7b | 36 | 9,616 | 13,661 | 42,255 | Findings 2, 4, 5 |
| B, C | c47fd7b | 111 | 39,335 | 57,045 | 169,239 | Both at once, which saturated the machine. Findings 1, 3 |
| D | c0b5ca5 | 115 | 40,811 | 57,989 | 174,562 | |
| E | 94c535e | 83 | 33,855 | 47,212 | 145,433 | Caches of 64 to 300 KiB, retention set to 1 MiB or less |
| F | 66b59b2 | 32 | 14,247 | 19,839 | 62,235 | After the fixes |
| G | 67e0d3a | 86 | 28,271 | 39,221 | 119,069 | |
| H | 67e0d3a | 24 | 14,587 | 20,596 | 63,725 | Only rolling restarts |
| I | c47fd7b | 43 | 39,671 | 56,320 | 163,589 | |
| J | 94c535e | 43 | 53,850 | 73,721 | 224,702 | Finding 8 |
| K | 94c535e | 8 | 36,816 | 50,718 | 150,067 | Long outages. Finding 7 |
| L | 66b59b2 | 20 | 29,499 | 41,258 | 117,784 | After the fixes |
| M | 67e0d3a | 10 | 20,244 | 26,736 | 86,009 | Finding 6. Not counted: two disk faults that were skipped, and two power losses after the load had ended. |

| On one machine | Count | On separate machines | Count |
|---|---|---|---|
| SIGKILL of any node | 51 | Power loss of one machine; of all three | 12; 10 |
| SIGKILL of a leader | 77 | SIGKILL of a machine's processes | 7 |
| SIGKILL of a whole group | 51 | Pause | 12 |
| Pause of any node; of a leader | 49; 57 | Partition, two-way; one-way | 14; 13 |
| Old disk | 49 | Slow disk (20 operations/s); full disk | 8; 5 |
| Empty disk | 48 | Old disk; empty disk | 6; 12 |
| Rolling restart of a group | 105 | Clock step back (to 24 h); forward (to 20 min), each undone later | 7; 16 |
| | | Machine destroyed and replaced | 2 |

On one machine, the injector confirms that the node stops answering and becomes ready again. On separate machines, the evidence
was the recorder's health monitor (no answer, or a shifted `Date`), probes between the machines, the duration of an fsync, and
"no space" in the logs. One-way partitions were confirmed as unreachability, not by direction.

## Runs after the optimizations

Concurrent apply, table ingestion, cached fills, recycled segments, HTTP/2 forwarding and a new audit rule followed c6242db. These runs
had five cores (four from run R on) of a shared machine, at 120 writes/s. The new fault `rebuild` empties all disks of one partition, and kills it again
within 1.5 s, so the view is backfilled under load.

A few accounts never reach the sizes at which the new code runs. So some runs used a build with **lowered thresholds** (`go build -overlay`):
every list bucket is ingested, in tables of 2 KiB; two writes are enough for a concurrent commit and several writers; Raft segments are 128 KiB and the store is
flushed after 100 ms of work; hosts defer nodes after two writes; directory pages are filtered and have 8 entries. They also had caches of
300 KiB (views: 2 MiB after run O) and a retention of 256 KiB to 8 MiB.

| Run | Commit | Thresholds | Faults (rebuilds) | Acknowledged commits | Host reads | View reads | Pages | Result |
|---|---|---|---|---|---|---|---|---|
| N | 3ca779f | Default | 70 (0) | 20,227 | 28,287 | 88,462 | | No violation |
| O | 6d3c859 | Lowered | 79 (15) | 27,660 | 39,066 | 96,197 | 4,042 | Finding 9, twice |
| P | 6d3c859 | Lowered | 48 (48) | 14,423 | 20,269 | 37,075 | 1,765 | Finding 9, 14 times |
| Q | 80fc812 | Lowered | 90 (90) | 28,723 | 40,351 | 71,099 | 3,414 | No violation |
| R | e2376a0 | Default | 61 (6) | 21,925 | 31,449 | 84,021 | 3,753 | No violation |
| S | 07a9993 | Lowered | 66 (7) | 22,532 | 31,599 | 82,469 | 4,399 | No violation |

These commits have no verdict on separate machines; [the final code](#the-final-code) has. One run of e2376a0 on four machines was
ended 40 s after its load, before it had printed a report, and its faults are not counted. That time is no sign of a failed recovery: in runs Q to S,
convergence and the final reads took 3 to 12 s, and saving and checking the history another 38 to 46 s. It does not exclude one either.

In run R, with a load average of about 75 on 32 cores, one host acknowledged no write for 11 s around a SIGKILL of all its members that lasted at most 3 s. The
same fault cost 2.2 to 3.5 s in run N. The cause was not investigated.

Run O also reported six lists as not converged. The cause was its configuration: a cache of 300 KiB refuses a page of 100 posts, as documented.

The changes were also read, for a schedule that breaks a promise. That gave findings 10 and 11. No schedule was found for recycled segments
(each has its own salt), shared barriers (a round starts after its last reader has joined), cached fills across a failover or a snapshot
installation, or the replay of an ingestion. That is reasoning, and no proof.

No fault test that existed at c6242db has become less strict, apart from what follows from changed limits: a queued read is refused after 1 s
instead of 250 ms, and a relay is demoted only if it does not deliver skipped commits late. The two removed tests of the audit have
replacements for the new rule. Two benchmarks are easier than a reader may assume: `peak-short.yaml` warms up for 60 s instead of 15, and the workloads
`network*.yaml` await each ordinary account's head in two views, and in the others only while time allows.

## The final code

### On separate machines

**Run Y, of 8b05e41: no rule was violated.** Four virtual machines had one core (AMD EPYC with AVX-512 IFMA) and 4 GiB each. Three ran one member of every
group, and the fourth the clients. No larger machines were available, so the load was light: 245 s of 50 writes/s and 225 reads/s, on 28 accounts,
three of which rotated keys and migrated. The thresholds were the defaults, with the small caches and retention described above.

| Fault | Count | Confirmed by | Longest write gap |
|---|---|---|---|
| Power loss of one machine, which drops unsynced writes | 2 | Each of its nodes refused connections | 2.0 s |
| The same, restarted with an empty disk | 2 | The same, and no file at the start | 1.1 s |
| The same, restarted with a disk that was 127 s old | 1 | The same, and the old copy's 145 files at the start | 0.7 s |
| Power loss of all three servers for 2 s | 3 | All 22 nodes refused connections | 4.2 s |
| Pause of one machine for 6 s | 2 | None of its nodes answered `/healthz` | 1.6 s |
| Two-way partition of one machine for 9 s | 1 | Connections timed out in both directions, and no SYN arrived | Not measured |
| One-way partition of one machine for 9 s | 1 | Connections timed out, and the machine held 64 half-open ones from its peers | Not measured |

Whether a power loss found any unsynced write to drop was not observed.

| Checked | Count |
|---|---|
| Acknowledged commits; all commits verified | 8,076; 8,203 |
| Host reads; directory reads; directory operations | 12,644; 6,942; 1,032 |
| View reads; pages; final responses after convergence | 29,674; 1,673; 876 |
| Posts compared; stream frames of commits | 253,142; 61,088 |
| Key rotations; migrations | 20; 21 |

Every node had converged and answered the final reads within 8 s of the load's end. No process exited by itself, and none logged an error.

**This run does not confirm P4's 2 s.** A fault began about every 19 s, and the servers' one core, which also carries the network tunnel, was 84 to 91% busy
in the one sample taken, at the end. Freshness over 1,035 probes was 1.1 s at the median, 15 s at p99 and 21 s at most, probes of stopped nodes included. In the last
19 s of load, which began 10 s after the last restart, it was 0.55 s at the median and 2.7 s at most (90 probes).

The first pause hit the machine of one relay and of the other relay's mirror, as in finding 7. The surviving query nodes showed each sampled write within 3.1 s of its
response, so they did not stall until the pause ended. That is one pause, with about two sampled writes a second.

The relays' streams had 10 to 23 gaps each, which the checker counts and does not judge. Both relays and both mirrors had restarted with an empty or old disk, and
with a retention of 1 MiB the subscribers got `OutdatedCursor` four times. No host's stream had a gap.

### On one machine

These runs had four cores of a shared machine. The lowered thresholds of run V also made frames above 1,500 bytes bulk and those above 512 bytes reusable. With the
defaults, no frame of this load is expected to reach either limit. Run U had `GODEBUG=cpu.avx512f=off`, which selects the AVX2 signature arithmetic.

| Run | Commit | Thresholds | Writes/s | Faults (rebuilds) | Acknowledged commits | Host reads | View reads | Pages | Result |
|---|---|---|---|---|---|---|---|---|---|
| T | 535c72e | Default | 100 | 53 (5) | 15,600 | 22,227 | 58,988 | 3,998 | No violation |
| U | 9ff8229 | Lowered | 150 | 65 (7) | 32,078 | 45,811 | 118,670 | 4,438 | No violation |
| V | d2dc5c1 | Lowered | 100 | 65 (7) | 18,492 | 26,437 | 69,361 | 4,049 | No violation |
| W | b6fb997 | Default | 200 | 57 (6) | 36,789 | 52,480 | 139,937 | 6,003 | No violation |
| X | 8b05e41 | Default | 100 | 27 (3) | 7,862 | 10,997 | 29,402 | 1,844 | No violation |

In runs U and W, indexers logged "repository sync has stopped" at level ERROR for a barrier request, 17 times in all. That error is for calls that are waiting when
the engine stops.

The scenarios of the former host, the forging relay, the missing directory and minimal repair need a proxy or a node's counters. They passed at 8b05e41, on one machine
only. The two new ones can fail: without the signature check, the forging relay caused 8,976 reports of a revision that no host published, and without the
identity barrier a view applied a commit during the directory's outage.

## Recovery

Measured at this light load, not at peak. The write gap is the longest time in which one service acknowledged nothing; it is
120 to 490 ms without any failover, because the directory gets only about 20 operations/s. Freshness is sampled from 5% of writes.

| Fault | Longest write gap | Slowest freshness probe on a surviving query node |
|---|---|---|
| SIGKILL of a leader (37 in runs A, F, G) | 514 ms | 95 ms |
| Pause of a leader (19 in F, G) | 692 ms | 572 ms for a directory or indexer. For a host 3.1 s, which includes writes that waited in the paused process. |
| Power loss of a machine (3 in K) | 657 ms | 2.6 s |
| Machine destroyed (2 in K) | 729 ms | 3.1 s |
| Pause of a machine for 12 s (3 in K) | 663 ms | 12 s (finding 7); 0.6 s for the other two |

## Findings

| | Finding | Resolution |
|---|---|---|
| 1 | **Wrong answer.** For a deactivated viewer, `getTimeline` returned 200 and an empty feed, while its headers reported revisions at which the viewer followed an account with five posts. | Fixed in a6e045f. `TestTimelineOfAnInactiveViewerIsRefusedInsteadOfEmpty` covers it. |
| 2 | 10 rolling restarts of a host failed 5 writes with EOF, because shutdown closed keep-alive connections in use. | Fixed in 2c3109e. In 50 later rolling restarts (19 of hosts) no write failed; one host read was reset while connecting. A refused connection to the stopped member is not counted, since a client sends it to another. |
| 3 | With the directory down, a migration deactivated the account on a Mumble host instead of retrying the fence, and views hid it. | Fixed in 46f9da4. |
| 4 | Around the death of an indexer leader, 5 reads got `NotYet` although the node had a later revision. P4 allows it. | Addressed in 66b59b2; none in run F. |
| 5 | `account migrate` failed while the member at the public URL was down. | Addressed in e044a66; not tested separately. Repeating the command completed every migration. |
| 6 | After a pause of 4 s, one host follower received no entries for about 50 s. It forwarded writes, answered reads with 503, was not ready and logged nothing, until a later partition forced an election. The group had no redundancy meanwhile. | Fixed in 4c24d5c. See below. |
| 7 | With the machine of one relay and of the other relay's mirror paused, the partitioned view applied nothing for all 12 s, although the second relay and the hosts were up. The single-process view recovered in 2 s that time, and stalled too in other pauses. P4 allows the lag. | Both views stalled again in run L. Since reproduced and fixed on one machine; see [finding-members.md](../decisions/finding-members.md). |
| 8 | A new host whose clock is far behind signs a lower revision than the imported one. No write was lost. | Deliberate, and now in `docs/promises.md`. |
| 9 | **Wrong answer.** Just after a rebuild, one query node listed posts twice, and a deleted repost, in an author feed. See below. | Fixed in a057a6d. `TestIngestedDeletionHidesTheKeyOfAnEarlierTable` covers it. |
| 10 | **Wrong answer.** The filter of absent lists was built from the store, which shows parts of a concurrent commit before its position is served. An author feed whose last item that commit deleted was empty at the preceding revision. A test that forced the timing failed in 2 of 40 runs; no history showed it. | Fixed in 80fc812. `TestListFilterHasEveryListOfTheServedState` covers it. |
| 11 | The encodings of commands had changed, but the format version had not. After SIGKILL of c6242db, the new host stopped with "malformed DAG-CBOR" and the view with "log is corrupt". | The version is now 2, so such a directory is refused. There is no conversion. |

Finding 9 was transient, and first looked like a stale cache, then like a diverged leader, and then like a fault of Pebble's ingest-time splitting.
A test on Pebble alone, which ingested overlapping tables, failed with and without that option. The tables were written with the options of the last
level. In that level Pebble marks deletions as obsolete, and iterators skip them, so a deletion did not hide the entry in an earlier table until a compaction
merged the two. With default thresholds it needs a bucket above 64 MiB, and a deletion during the backfill. The first regression test passed without the fix, because
a table's first key is never marked.

At 67e0d3a, finding 6 is reproducible on separate machines, at 200 writes/s. Of about 22 pauses of a host follower for 4 s, 16 left it
not ready 1.5 s after it resumed, for up to 10 s. Directory and indexer members always recovered. The follower receives one batch of
about 500 entries (1 MB, one fsync), and then none for seconds, while the leader lists it as responsive. That machine received
19 GB over all runs. These pauses are not in the tables.

While the leader probes a follower, each heartbeat response makes Raft send the same batch again. Each read barrier causes a
heartbeat, so a follower that reconnects answers hundreds at once, and later messages queue behind the duplicates. The leader now
admits one heartbeat response per tick from a follower that it probes. In `TestHeartbeatBacklogDoesNotMultiplyCatchUpTraffic`,
500 queued heartbeats made it send a missed entry of 512 KiB 502 times before the change, and twice after it. The test
reproduces the duplicates, not the duration of 50 s. With the change, on separate machines and under the same load, 15 pauses of a machine
for 4 s left each of its two host members ready after 0.4 to 1.6 s, and the checker found no violation in 20,716 commits.

## A stream that was one commit ahead of the export

`TestFailoverAndEmptyDiskLoseNothing` failed once in CI with 5,986 commits in the stream and 5,984 posts in the export, one too few. Commit 5590411
changed the test, assuming that a canceled write had committed between the two reads. A stale export gives the same message, so a probe repeated the
test's ending: twelve writers on three members stop, one more post is acknowledged, and a member exports. The leader lost its disk every 30 rounds,
and six probes shared six cores.

| The writers' last requests | Rounds | A commit followed the final post | It also followed the export | The export lacked the final post |
|---|---|---|---|---|
| Are canceled, as before | 1,800 | 339 | 73 | 0 |
| Finish, as now | 1,800 | 0 | 0 | 0 |

So the assumption holds: the old test had this race, and no export was stale. The CI run itself cannot be classified from its output. A canceled
write has an unknown outcome, so its late commit breaks no promise.

The changed test is at least as strict. Its comparison is the same, and it also requires the final post and the writers' last commits to be in
the chain. With `getRepo`'s read barrier removed and each batch delayed by 30 ms on followers, the old test failed 8 of 10 runs and the changed one 5 of 9, all on
that comparison. With the delay alone the changed test passed 9 of 9. Neither can fail every time, because the first member that is read may be the leader.

## Changed tests and optimizations after 3abb5d8

A review that wrote none of these changes read each commit. Every changed test is at least as strict as before, except in the last row and for one rule of shedding, below.

| Test | Verdict | Method |
|---|---|---|
| The change stream's convergence tests | Stricter: they also require empty repositories and a finished backfill, and forbid snapshots after resuming | Reading |
| `TestWaitingReadLimit` | Stricter | With its fix disabled, the old test failed 1 of 3 runs and the changed one 3 of 3 |
| `TestConcurrentForwardedRequestsShareTunnels` | As strict about connections and failed requests. It no longer sends one burst; see below. | Without `MaxConnsPerHost` it failed 10 of 10 runs, with 11 to 100 connections against a limit of 5. With it, it passed 10 of 10. |
| `TestThousandMachines`, the workload tests, the shedding and compression tests | The same assertions, or more | Reading |
| The head cache's test of growth | Moved to `clockcache`, where it allows no miss instead of 5% | Reading |
| The test of `Prefault` | It had stopped calling `Prefault`. `TestPrefaultFollowsTheRuntimesHeap` does again. | Reading |

**Does a burst depose a real leader?** The old forwarding test saw that with three members and the client in one process. A probe sent bursts of 2,000, 4,000
and 8,000 posts, eight of each and on new connections, to a follower of a host whose three members were processes on cores of their own. The machine was shared.

| Cores per member | Responses | Leadership |
|---|---|---|
| 2 | 112,000 succeeded | `mumble_replication_leader_changes_total` did not move |
| 1 | 12,591 got 503, none of them in a burst of 2,000 | That counter rose by 5; there was no debug log |
| 1, with debug logs | 4,036 got 503, all in bursts of 8,000 | It rose by 13, but the term and the leader never changed |

No write got `OutcomeUnknown`. In the last run the follower that received the burst timed out and asked for pre-votes, without success, so the counter
also counts a member that finds the same leader again. The deposed leader was therefore an effect of the test's shared scheduler, as far as these sizes show.

The review of the code found two defects. Setting glibc's `M_TOP_PAD` gave every thread an arena of 64 MiB of writable memory. With `GOMAXPROCS=32` a relay had 38 threads and
3.1 to 3.5 GB of it, and `TestRelayHostCountLimit`, whose `RLIMIT_DATA` is 3 GiB, failed 2 of 4 runs. With 8 processors the limit tests passed, which hid it. With eight arenas, as now (73ecee2), the relay had 1.6 GB.

The second broke P5. In 78384dd a batch that the sink delayed by 100 ms marked every source as backlogged for 4 s, so a connected relay that delivered nothing could postpone the repair of a
withheld commit without limit. `TestSilentRelayCannotPostponeARepairWhileBatchesAreDelayed` timed out after 60 s on that commit. The signal was removed. The same commit deliberately
dropped the test case that a source in a backlog never sheds, together with that rule; `TestOnlyAViewWithReadersSheds` tests the new one.

The riskiest change was the reuse of frame buffers (1645841). With every recycled frame overwritten at once, and commits of every size detached, the tests of
`reposync`, `relay`, `stream` and `indexer` and the quick purge, replay and lying workloads still passed. The prefetch of replaced records (a8e0529) relies on one command
per transaction, and on `applyWrite` being the only code that changes a stored record; both hold. The fix of the stale snapshot (e3b5427) is right, but only a race tests it.
[The signature arithmetic has its own check.](../decisions/k256-verification-in-lanes.md#independent-check-of-the-avx2-routines)

## Mistakes of the checker

Each was corrected in the checker, after reading the history. Runs I and J were checked again from their saved histories. Runs A
to C were not, so their reports of a missing header are explained only by the examples that were printed.

- A batch that deletes absent records makes an empty commit, which it took for a lost write.
- The first commit after an account's return skips the other host's commits on this host's stream.
- Between an epoch change and its first verified head, `getRepoStatus` and `getLikes` report no revision. That is accepted now
  for those two methods, only for accounts that changed epoch, and never in the final reads.
- It ordered commits by revision, so finding 8 first looked like a fork with lost writes, in five rules. It follows `prev` now.

## Not checked

- Peak load, repositories above 250 records, blobs, takedowns, notifications, search and app feeds.
- Paging of likes, follows and followers, and the order of items. Blocks outside timelines and `getBlocks`.
- Lying directories, relays that lie otherwise than in the one scenario, `did:web`, nullified operations, and standard peers.
- The 2 s bound at scale (P4). Minimal repair (P5) is checked in one scenario only, by the views' own counters.
- That a view skips no intermediate revision: only the revisions that were read are compared.
- Gaps in a relay's stream are counted but not judged. They appeared in runs in which relays lost their disks.
- An account that changes epoch may be absent from a feed as a whole before convergence, without being reported.
- Groups of one or five, membership changes, backup and restore, partition splits, and corrupt files.
