# `partition move` refused a new partition that was still starting

**Found by** the set-up of a reproduction script, on a loaded machine. It runs the command as soon as the new indexer answers, and got the advice to start that indexer with `--standby`, which it had.

**Cause.** An indexer answers before it has opened its store, and then reports no phase. The command read the phase once.

**Fix.** It waits for the phase, within the 10 s of that step.

**Cost.** The error for an indexer that never finishes its start comes 10 s later.

**Test.** `TestHandoverWaitsForASuccessorThatIsStarting`, in virtual time.
