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
| A relay that was down at a reboot returned a commit that the archive lacked, which counted as proof of an old disk and disabled every password. | With an archive, that cause is `archive`. |

## Upgrade

A host merges the seals that 68e91c97 has left unmerged once, and only then takes its first snapshot. A relay serves its stored seals to the holder of the host's key for one retention age.
A host of 68e91c97 has no such token and gets 401, which is why hosts are upgraded first. `TestRollingUpgradeUnderLoad` upgrades a network in three orders, and then restores its hosts from the archive.
