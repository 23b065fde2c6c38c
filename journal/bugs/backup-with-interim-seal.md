# A backup with unmerged changes hid a late relay's seal

**Found by** an independent, model-run test of the fixes of restores.

**Symptom.** A host rebooted without a relay, changed an account, and was backed up. After a restore, a replaced password stayed valid although a late relay had its seal.

**Cause.** The restored host continued the backup's [list of changes](account-change-supersedes-late-seal.md), whose period then covered the lost seal. It also numbered its seals like the lost ones.

**Fix.** Each such start begins a new list, linked to the previous one. A merge applies the lists that follow the relay's seal. Seals of the first list are numbered in steps of 256, and later ones in steps of 2.

**Limits.** The relay can still discard the lost seal, as after a second restore, if the account had changes after two such starts before the loss, or has 128 after the restore.
Eight lists are joined into one, which forgets the periods between them. [Version vectors](concurrent-seals.md) later removed these limits.

**Tests.** `TestLateSealIsMergedAfterABackupWithInterimChanges`, `TestLateSealIsMergedWithChangesAroundAReboot`.
