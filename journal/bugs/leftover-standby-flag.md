# A leftover `--standby` stopped a partition's rebuild

**Found by** a model-run reading of the code, and then shown on real processes.

**Symptom.** An indexer that started empty with that flag reported only "is in phase standby", also after a restart without it. It gave no wrong answer.

**Cause.** The first start stores the phase, and the error named no remedy.

**Fix.** `/readyz` says to start the members without the flag and with empty directories. Building by itself was rejected: the target of a planned split
that is restarted without the flag would become a second partition of those slots.

**Cost.** None.

**Test.** `TestStandbyNamesTheWayToARebuild`.
