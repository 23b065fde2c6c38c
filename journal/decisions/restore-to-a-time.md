# The log carries its own times, and a restore reads what it gives up

## Times

**Problem.** With `--archive-commits async`, a host that was killed and restarted gave the commits of its last 400 ms the time of the restart. `restore --at` then lacked 8 of 8 of them.

| Option | Result |
|---|---|
| Give an entry without a time that of its predecessor | Rejected: it restores commits from after T instead. |
| Each member stores the time of its own fsync | Needs no entry, but a member that catches up after T, and then leads, has late times. |
| A new type of entry | Needs a format version, which forbids a rollback, and waits for every member's upgrade. |
| **A cancellation of index 0, followed by the time** | Chosen. Every release with an archive applies it as a no-op. |

Only the last was built. The time is that of the proposal, so a write that was in flight at T can be included. A leader's empty first entry has no time, and must not end a restore: in
the test, a second crash puts one between two acknowledged commits.

## Credentials

Disabling every password, as after a backup, would punish all accounts for the undoing of one mistake. Taking the later password would keep an intruder's, which may be the reason for the restore.
So the host disables exactly those that the given-up log replaces. It reads every later timeline, because an owner can also have replaced a password between two restores.
The `restore` command cannot do that, since only the running host can write its commands. The price is that the first start reads the log from T to its end.

## Disk

A restore wrote the whole log since the snapshot before it applied any. More frequent snapshots would only move the limit. It now applies and trims the log in steps of half of
what a running member keeps. The `restore` command gets the role's state machine for that, and keeps 64 MiB of events, since it does not know the service's retention.
