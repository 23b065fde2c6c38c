# A backup from before an import restored an empty account

**Found by** a model-run test of the [suspects of restores](../measurements/suspects-of-restores.md).

**Symptom.** A host of format 2 was backed up during a move to it, before `importRepo`. The restored account was empty and `desynchronized`,
although the relay's stream had every commit.

**Cause.** A relay copies no export from such a host. The previous host's commits were below the revision of the empty head that `createAccount`
had signed, so the recovery skipped them.

**Fix.** The first commit of another host replaces that empty head, if a commit of this host [descends from it](restore-ignores-previous-host.md).

**Cost.** None. Without an export, a history that is longer than the relay's retention still leaves the account `desynchronized`.

**Test.** `TestBackupBeforeAnImportRecoversThePreviousHostsCommits`.
