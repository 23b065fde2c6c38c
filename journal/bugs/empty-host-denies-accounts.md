# A host that restarts on an empty disk denies its accounts

**Found by** an independent, model-run test of replication and the operator's tools, as a lead that was then reproduced on real processes.

**Symptom.** The host is ready, answers `RepoNotFound`, and gives an existing handle to a new sign-up. Views drop its accounts
until a restore.

**Cause.** A host without secrets generates new ones, and asks nobody whether it has existed.

**Failed attempt.** 52195ea made an empty host wait while a `--relay` was silent or had a cursor in its stream. It was reverted, for three reasons:

- A cursor is an unsigned claim. One lying relay kept a new host from ever starting, even with `--recovery-timeout`.
- A deliberate reinstallation at the same URL, with the same flags, never became ready. It has the same disk, flags and peers as an accident,
  so only a new flag could tell them apart.
- Every first start depended on every relay.

**Open.** `TestKnownIssueHostOnAnEmptyDiskDeniesTheAccountsThatItsRelayHas`.
