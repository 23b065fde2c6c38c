# An independent check after the tuning

An independent, model-run test used real processes as a user and an operator, from 2ec5a05f to f0218136. The networks were small and the machine was
heavily loaded, so it judged answers and no times. The promises were those of [promises.md](../../docs/promises.md) and of the manual's pages for each feature.

## Bugs

| Trigger | Effect | State |
|---|---|---|
| A default labeler is restored, and ends one event before the stored cursor | The subscription at that event is valid and silent. The view showed taken-down posts and called the labeler complete, also after a restart, until the next label. | Fixed in 08e400bd, and tried again |
| A restore loses a commit that no relay or view has, and the account writes again | The minimum revision of the lost write gave 200, without that write. | Fixed in bdda6507, and tried again |
| A `viewer` token lists accounts | It read invite codes that `getInviteCodes` refuses it, and a signup with one succeeded. | Fixed in 609447ba, and tried again |
| `delete-account --status active --from-file "" --yes` | The empty flag was ignored, and every match was deleted. | Fixed in 05be06a2, and tried again |
| SIGKILL of a single host, and a flipped bit in both copies of its last commit | It started without that acknowledged write. | Reported since b2bc6521, and tried again. After a power loss it is a stated limit. |
| 300 anonymous `getCommits` requests withhold their last byte | A single relay grew by 348 to 455 MiB, against 167 to 186 at c3272c20. 1,200 requests added 325 MiB, so it was bounded. `ForwardToLeader` recorded a second copy of each body. | Fixed in 0d5438a4: 152 to 156 MiB in three runs |

A random sequence of labeler faults found the first. A fixed case with more new events than lost ones passes.

## Recorded requests

No rule was ignored, and none was violated.

| Checker | Runs | Faults | Writes | Faults included |
|---|---|---|---|---|
| `test/independent` | 5 | 135 | 11,439 acknowledged commits | A replicated relay's leader killed, paused, or started on an empty or old disk, with a standard subscriber at each member and the mirror, and no gap excused. SIGKILL of every role. Rebuilds, moves and rotations. |
| `mumble check` | 8 | 77 | 56,745, and 26,218 reads of views | Lying relays and a stale host behind mirrors, during purges. Views and indexers with 32 MiB of cache killed under load. A view of selected collections. |

Two runs of the first and three of the second were at f0218136.

## Other attempts that found nothing

| Subject | Attempt |
|---|---|
| Provisional commits | The relay and a former host were cut off from the directory during three moves, so the relay kept forwarding. Of 758 later commits, neither the view behind the mirror nor the direct one showed any. Both rolled back the earlier ones. |
| Packed proofs, and purges without proofs | A proxy flipped a bit in 139 frames of the stream, and altered 13 frames without a proof. Every sampled count matched its revision, and the records matched the host's. So did those of a view that was killed twice. |
| Labelers | Labels before their key, superseded keys, SIGKILL while the labeler is down, `OutdatedCursor`, `--labeler-bytes`, 600 values, and empty disks of the query node or an indexer |
| Restores from the archive | An empty or old disk, interrupted restores, a late relay, empty relays, and a former process that was paused. Commits were lost only when no relay or view had them, as the manual states. |
| A sole voter's log | 21 cases of a flipped bit, a zeroed sector or a truncation were repaired or reported. |
| A replicated relay | A host's ban outlasted failovers and the loss of two disks, and its chain was complete after the unban. A subscriber missed nothing while a single relay became a group and a spare replaced a member. |
| Splitting a view of one process | With SIGKILL of the command, the view and a successor; with `--collection`. Takedowns and labels held throughout. Both streams resumed to an exact copy. |
| Selected collections | 64 accounts, through restarts, old and empty disks, and with the relay down |
| Purges and tokens | Each role against each kind of command, dry runs, empty and extreme selectors, and a takedown that was reversed after the loss of every disk |

## The manual

The steps of [procedures.md](../../docs/procedures.md) for a shell ran from a release archive: installation, the upgrade from 68e91c97, each restore, growth and the
rotation of a secret. The steps to grow a view built a second one without the first one's takedowns, although a split now keeps them. They now split it, and were run again.
Three smaller omissions are corrected: the password prompt, the loss of a whole relay group, and `--web-directory` after a split.

## Earlier reproductions

At 887f0176, 318 of 329 scripts pass. Nine of the others also fail at c3272c20.

| Scripts | Reason |
|---|---|
| 3 | Stated limits: a replaced rotation key, a late commit of the reference PDS, and a stalled labeler that refuses no cursor |
| 3 | They expect a host with an empty disk to lose an account. It now restores that from the archive, so the view is right to show it. |
| 3 | Their setup needs what was removed: `--recovery-timeout`, a changed `--public-url`, or seals that anyone can read |
| 1 | It looks for the relay's events at their former path, and passes with the new one. |
| 1 | The memory of a relay, above. It passes since that fix, which was not tried on a relay of several members. |

## Not tried

Real power loss, full disks, peak rates, several machines, groups of five, upgrades of groups, restores without an archive (beyond those scripts), `throttle-host`,
the expiry of a label, S3, TLS proxies, systemd, containers and the web client. The lying relays altered frames at random, and built no adversarial proof.
