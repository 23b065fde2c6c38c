# An account whose requests fail blocks a relay's replay of statuses

**Found by** an independent, model-run review of [that replay](unarchived-deactivation-hides-a-reactivation.md), as a lead. A test of the engine confirms it. It was not run with real processes.

**Symptom.** A host answers 500 to every request for one account. `RepeatStatuses` does not return, so the relay reads no later event of that host's replay.

**Cause.** The check is a required one, which is repeated without a limit, and the replay waits for each batch before it reads the next.

**Still open,** and no fix was tried. Skipping the account would lose its own status at a restart, because only the cursor is stored. A fix has to store the pending accounts too.

**Test.** `TestKnownIssueFailingAccountBlocksRepeatedStatuses`.
