# A flood of small commits kept every bulk commit waiting

**Found by** a model-run reading of the code after [catch-up-delays-reads.md](catch-up-delays-reads.md), and shown only in virtual time.

**Symptom.** While five accounts sent small commits faster than a view stored them, another account's commit of five operations was not applied.

**Cause.** A busy account's small commits share the queue of bulk output, and may fill all of it. Bulk commits were taken only while it was half empty.

**Fix.** Background work may always have a quarter of the sink's amount in progress, counted from its own commits only.

**Cost.** None is known.

**Test.** `TestBulkCommitDoesNotWaitForAFloodOfSmallOnes`.
