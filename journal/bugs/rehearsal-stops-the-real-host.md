# The rehearsal of a restore stopped the real host

**Found by** a model-run reading of the manual's limits.

**Symptom.** A host that was restored from a copy of the archive, and started with its usual flags, announced a higher incarnation in the directory. The real host then stopped for good.

**Cause.** Nothing told a restore from a copy from one that had raised the real record.

**Fix.** Before it announces anything, a restored host asks its public URL. If a host with the same secrets and a common peer answers there, and a fresh read of its archive shows no restore,
the copy stops for good. A flag for rehearsals was rejected, because the slip is to start the copy with the usual flags.

**Second fix.** That check failed open: if the real host was down, slow or without its archive, the copy took over. A copy now [announces nothing until its public URL leads to it](../decisions/a-copy-announces-only-from-its-public-url.md).

**What remains.** A state that 2ed7ce04 wrote names no store, so only the first check protects it. A copy that answers at the public URL is the host, and takes over.

**Cost.** One request of at most 2 s after each restore. A copy sends two more each second until it is confirmed.

**Tests.** `TestRestoreFromACopyOfTheArchiveLeavesTheRealHostRunning`, `TestRehearsalDoesNotReplaceAHostThatCannotAnswer`, `TestCopyOfTheArchiveReplacesTheHostAtItsPublicURL`, `TestCopyOfADirectoryHasAnotherIdentity`.
