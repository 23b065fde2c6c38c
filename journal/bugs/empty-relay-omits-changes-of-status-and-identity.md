# An empty relay omitted the changes of status and identity that it had missed

Found by an independent, model-run test of the core.

## Symptom

After a start with an empty disk and its archive, a relay published nothing for a reactivation, a change of handle or a tombstone from its outage, and a bare `#sync` for a key rotation or a move.

## Cause

It announced only differences from a stored head, and had none.

## Fix and cost

The archive has [what the relay has announced](../decisions/announced-accounts.md).

## Tests

`TestEmptyRelayPublishesMissedChangesOfStatusAndIdentity`, `TestMissedReactivationSurvivesASecondLossAndARestart`, `TestFirstHeadOfAWebAccountIsComparedWithItsAnnouncedState`.
