# The rehearsal of a restore stopped the real host

**Found by** a model-run reading of the manual's limits.

**Symptom.** A host that was restored from a copy of the archive, and started with its usual flags, announced a higher incarnation in the directory. The real host then stopped for good.

**Cause.** Nothing told a restore from a copy from one that had raised the real record.

**Fix.** Before it announces anything, a restored host asks its public URL. If a host with the same secrets and a common peer answers there, and a fresh read of its archive shows no restore,
the copy stops for good. A flag for rehearsals was rejected, because the slip is to start the copy with the usual flags.

**What remains.** If the real host is down, unreachable or without its archive at that moment, the copy has the same inputs as in a real restore.

**Cost.** One request of at most 2 s after each restore.

**Test.** `TestRestoreFromACopyOfTheArchiveLeavesTheRealHostRunning`.
