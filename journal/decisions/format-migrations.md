# Format versions and rolling upgrades

## Problem

One format version covered all roles, and nothing could convert data. A group also has members of two releases during an upgrade, and a new command would stop the old ones.

## Options

The first two were only reasoned about.

| Option | Verdict |
|---|---|
| Each member converts its store when it opens it | The unapplied Raft log, and snapshots from old members, still have the old format. It needs its own crash safety, and a separate gate for commands. Kept for files that are not replicated (`Node.MigrateFormat`). |
| The operator raises the version with a command | Allows a rollback until then, but new features stay off unless somebody remembers. |
| A log entry, proposed once every member has announced support | Chosen. One mechanism is both the gate and the migration. It is atomic and crash-safe like any command, and snapshots and backups carry the version. |

The cost is that a release must apply commands under both versions. An announcement stays true while its member is down, because that member's `format.json` already makes the
earlier release refuse the directory. So there is no rollback without a backup.

Announcements are a Raft message of an unknown type, which bbd5010 passes to the library, which ignores it.

## What the tests found

`test/upgrade` has a 96 KB fixture that bbd5010 wrote and was then killed in, with its answers, and upgrades 21 processes under load in two orders.

- The first rolling upgrade stopped at the first indexer: a changed index definition kept the member unready until it led. Indexes are now built by each member.
- The fixture made a host's first migration panic on a marker row among the records.

Since then neither order has had a failed write, or a read that both query nodes refused.
