# A repeated upgrade merged two histories

**Found by** an independent, model-run test of durability.

**Symptom.** A host was upgraded with an archive, rolled back to its earlier disk, used, and upgraded again. It appended its log to the abandoned one, and a restore
dropped 31 of 32 posts. A group or a directory refused the second upgrade, but advised emptying the only current disk.

**Cause.** A disk without a service ID was accepted by its origin, and its entries were compared by term and index. A single node without an archive
repeats those after a rollback. `--trust-disk` on a copy had the same mistake.

**Fix.** An archive that has the service refuses every disk that is not registered in it, and the error offers an unused location. The exceptions are a member that lags behind a
registered peer, and a backup file that a snapshot replaces entirely. A registered sole voter takes a new term range at every suspected rollback.

**Cost.** A copy of a disk from before the registration no longer restores itself. The operator moves it away first.

**Tests.** `TestRepeatedUpgradeIsRefusedWithAdviceThatLosesNothing`, `TestTrustedCopyDoesNotExtendAnotherHistory`.
