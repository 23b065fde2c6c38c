# A local witness that was removed while cut off passed barriers

Found by an independent, model-run test of the core. The manual had the case of `member remove` as a limit.

## Symptom

With `--local-witnesses` and a spare, a network partition alone removed a running member. The others then acknowledged a move, and the view in that
member's site showed later posts of the former host, with an identity age near 0.

## Cause

A witness answers alone because every change waits for it. A removal ended that wait without its knowledge.

## Fix

The leader first has the member confirm that it no longer answers alone. It removes a silent one only with `member remove --stopped`, and never for a spare.
See [the decision](../decisions/removal-of-a-local-witness.md).

## Cost

In that mode, a lost member needs one command even with a spare. The spare has copied the state by then, and votes by itself afterwards.

## Tests

`TestSilentLocalWitnessIsRemovedOnlyIfItIsDeclaredStopped`, `TestRunningLocalWitnessIsRemovedAndPassesNoBarrier`,
`TestVoterThatAnswersWithoutAQuorumIsToldBeforeItsRemoval`
