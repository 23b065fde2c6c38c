# One restore path for a host

**Problem.** A restored host rebuilt its private state from its relays. Each change of an account went out as a seal, an encrypted copy that relays stored. Restores
that missed a relay made concurrent seals, which needed version vectors and a merge for every field. Each fix added a case, and some losses had no fix: a relay could
withhold the last password, and blobs, reports and read state were in no seal. The events also showed everyone when an account changed something private.

**Decision.** Private state comes only from the [archive](log-archive.md). Relays and views return only what the host can check by its own signature: commits.
Seals, their events and merges, the relays' recovery stores and `--recovery-timeout` are deleted. `docs/replication.md` has the behavior.

## State

`recovery.record` is one replicated row with a phase and a cause, and its transitions do no I/O. The cause orders what the state can lack, and an interrupted recovery keeps
the stronger one.

| Cause | Can lack | Revokes |
|---|---|---|
| `reboot` | Probably nothing | Nothing, until there is proof |
| `upgrade` | What 68e91c97 has not merged yet | Sessions |
| `archive` | The last commits, sign-ins and refreshes | Refresh tokens |
| `oldDisk`, `backup` | Anything | Every credential |

Only something that the host itself has signed turns `reboot` into `oldDisk`. Otherwise one relay could lock every user out with a claim, and one user with a commit under their own key.
The price is a known issue: without an archive, a true but unsigned revision from a standard relay does not stop a fork.

## Options

| Question | Tried or considered | Result |
|---|---|---|
| Where a former group finds its successor without a relay | A `did:plc` for each host, whose operations carry the incarnation | Built and dropped: it changed the directory's export for every consumer. |
| | **A signed number in the directory leader's memory, and at the relays** | Chosen. The restored host announces it again within a second of an election. A standard directory has none. |
| Sessions after a restore from the archive | End them all | Built and dropped: six fault scripts failed, because their clients kept an access token across the restore. |
| | **Revoke refresh tokens, and archive every sign-out before acknowledging it** | Chosen. A spent refresh token cannot return. A sign-out gives 503 during an outage of the archive, although it is applied. |
| Credentials from a backup file of 68e91c97 whose relays have seals | Keep them after the merge | Rejected: the relay can withhold the last seal. They are always disabled. |
| A relay that is down | A timeout | Rejected: it made the concurrent histories. The host waits until the operator removes that `--relay`, and asks it for a week afterwards. |
| A view that is down | Wait as for a relay | Rejected: a view rarely has more than the relays. The wait is bounded, and the comparison is repeated later. |
| A commit found after the host serves | Merge its records | Rejected. It is replayed if it extends the head. Otherwise it is listed, and the head is signed above it. |

Two mechanisms that were meant to go had to stay. A relay still finishes its exchanges with the former process before it reports its cursor, and still reports the highest number that it has received.
Without them a commit in its backlog appears after the comparison.

A private change no longer emits an event, and so no longer advances the stream. A write that such a change overtakes costs one internal retry.

## What the simulation and the upgrade test found

| Defect | Fix |
|---|---|
| A restore that released a prepared command took that command's number for the end of the lost history, and did not wait for a relay's backlog. | The lost range is bounded by the incarnation's first number. |
| Only the leader of a former group stopped, and its followers kept answering reads. | The mark is a replicated row that every read checks. |
| The request for the incarnation reused a connection to the former process. | It uses a new connection. |
| A relay held commits that it had not verified or published yet, and the restore missed them. | `listHeldCommits` returns them, and the host verifies them. |
| A relay kept a takedown that the restore had lost. | The host announces each status that differs. |
| An empty disk registered in a new archive before it refused to start. The backup that the refusal advises then met another service there. | The check precedes the registration. |
| A relay that was down at a reboot returned a commit that the archive lacked, which counted as proof of an old disk and disabled every password. | With an archive, proof gives the cause `archive`. |
| After a power loss on an old disk, only the view had the last commit, and stayed ahead of the host. | Every start that skips sequence numbers compares the relays and the view in the background. |

## Asynchronous or synchronous commits

`BenchmarkLatency` in `test/hostcost`: one host, 5,000 accounts, 2,000 commits/s for 15 s, and a mock S3 server with the given latency. The configurations alternated, three runs each, on a
32-core machine with a load of 28 to 49 from other work. No write failed, and no run was long enough for a snapshot.

| Store | Commits | Host CPU, µs per commit | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| None | | 344, 336, 420 | 6.2, 14.3, 5.4 | 17, 141, 10 |
| 1 ms | `async` | 412, 439, 434 | 7.0, 5.5, 6.1 | 26, 13, 17 |
| 1 ms | `sync` | 503, 526, 507 | 8.1, 7.7, 9.5 | 18, 14, 21 |
| 30 ms | `async` | 415, 442, 436 | 6.4, 6.5, 5.7 | 18, 18, 15 |
| 30 ms | `sync` | 401, 459, 465 | 215, 55, 56 | 722, 75, 81 |

`async` is the default: its latency does not depend on the store, writes continue during an outage, and a relay or the view returns the last second. `sync` is for a host that has neither.

The targets are 5% of the host's CPU time and 10% of the write p99, and **these runs show neither to be met**. Two runs without an archive took a fifth less CPU time, and the third 3% less. A profile is
steadier: the uploads took 3.5% at 4,000 commits/s, and snapshots 3.8% until [they were made rarer](log-archive.md). It omits the collector's work for them, and the host's resident memory was about 90 MiB higher.

## Upgrade

A host merges the seals that 68e91c97 has left unmerged once, and only then takes its first snapshot. A relay serves its stored seals to the holder of the host's key for one retention age.
A host of 68e91c97 has no such token and gets 401, which is why hosts are upgraded first. `TestRollingUpgradeUnderLoad` upgrades a network in three orders, and then restores its hosts from the archive.
