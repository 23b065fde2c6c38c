# Erasing deleted data from a member's files

A deleted account's text stayed in Pebble's tables, in the Raft log and in recycled log files, which only further writes displace.

| Option | Verdict |
|---|---|
| Encrypt each account, and delete its key | A cost on every read, and the key is in the same files. Not tried. |
| Bound the age of every file | Rewrites the whole store periodically, and a member that is absent for that long needs a snapshot. Not tried. |
| The state machine marks key ranges (`Transaction.Reclaim`), and each member erases them | Chosen. It costs nothing until something is deleted. |

The marks are stored with the deletion, so a crash loses none. Three details came from reading Pebble and the event log:

- A compaction keeps what an open snapshot can read, and can leave a value beside its tombstone in the last level, which `Compact` does not rewrite. The pass waits for
  older snapshots, and first deletes an unused key at each end of the range, so that a newer table overlaps it.
- A recycled segment kept old bytes past its new end. It is now truncated when it is sealed.
- Followers kept 128 MiB of log in case they became the leader. The leader now announces the index that all members have.

An absent member delays the Raft log's part by at most an hour. Without that delay, a large host, which deletes accounts all the time, would send a snapshot after every reboot.
The pass was not timed on a large store.
