# A resumed recovery moved a stale export

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** `migrate --from-view` failed at the directory. The old host returned, and the owner kept posting. A later `migrate --to` imported the first run's export, exited with 0, and views rolled back the later posts.

**Cause.** The run saved the export's directory as its source, but not the views, and assumed for good that the old host was gone.

**Fix.** The views are saved, and each run asks them again until the identity has changed. A run that names no source also asks the old host, and fails if that has a later revision, or has the blobs and preferences that an export lacks. It does not turn into an ordinary move by itself, because the owner may be recovering from a host that has misbehaved. An export also counted as final if `--to` was the current host; that now takes a saved migration.

**Cost.** Such a run waits up to 10 s for an old host that hangs.

**Tests.** `TestResumedRecoveryAsksTheOldHostAndTheViewsAgain`, `TestResumedRecoveryRefusesToGiveUpWritesOfAReturnedHost`.
