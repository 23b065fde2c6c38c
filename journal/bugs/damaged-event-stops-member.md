# One damaged event stops a member

## Found by

An independent, model-run test of hosts.

## Symptom

A single host with one changed byte in an old event could not start after a crash. A leader with such a byte exited when a
follower asked for a snapshot.

## Cause

The events' last file was recovered as strictly as the Raft log. The leader exited on purpose, so that another member would send
the snapshot.

## Fix

The store is now opened first, and tells the event log which events it reflects. Damage among those becomes a gap that fails only
its readers. Damage after them truncates the file, and the Raft log reproduces the rest.

A leader whose snapshot meets damage hands over. If it is asked again, it sends the events after the damage.

## Cost

If every other member has a damaged event, a replaced member lacks the events up to it, as after retention.

## Tests

`TestDamagedEventFailsOnlyItsReaders`, `TestSnapshotSucceedsDespiteDamagedEvents`
