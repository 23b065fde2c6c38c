# A view's restart discarded its spooled backlog

**Found by** an independent, model-run test of the fixes of backlogs.

**Symptom.** After a clean restart in a purge that its relays had trimmed, a view fetched all 12 purging repositories from the host.

**Cause.** Spool files were unlinked, and the stored cursor stays behind them, so the relays answered `OutdatedCursor`.

**Fix.** An indexer without `--member` keeps its spool files until their commits are stored, and writes an announcement before each frame. Expiring frames that
are in memory go there too. At its start it queues the frames above each relay's stored cursor, which that relay would repeat if it had them, and holds
the cursor behind them. They pass a new identity barrier and are verified. The subscriptions and the head audit resume as before, so the files need no fsync and no format version: a damaged or missing one
costs a repair. The same case on real binaries then had no fetch, once after a stop and once after a kill.

**Failed attempt.** Without holding the cursors, a second restart discarded the files.

**Cost.** About 130 bytes and a second write per spooled frame, and one read per frame at the start. The files stay on disk while the view is down.

**Open, not attempted.** A replicated partition's next leader is another member, which lacks the files, and fetches those repositories
(`TestKnownIssueNewLeaderLacksASpooledBacklog`). If the leader has failed, no other node but the hosts has the commits. A fix would have to replicate the spool.

**Tests.** `TestRestartKeepsASpooledBacklog`, `TestRestartKeepsValidCopiesBesideCorruptOnes`, `TestDamagedSpoolCostsOnlyARepair`, `TestRemoveSpoolLeavesNoFile`, `TestUnusedSpoolFilesAreRemovedAtTheStart`.
