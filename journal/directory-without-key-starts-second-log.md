# A directory without its key starts a second log

## Found by

An independent, model-run test of operations.

## Symptom

A directory with `--relay` started on an empty disk, or from a backup older than its key. It denied existing identities, and
acknowledged sign-ups that the later rebuild lost.

## Cause

It generated a key without asking any copy.

## Fix

It first asks each `--relay` for its checkpoint. If one has a signed log, it answers nothing and names the remedies.

The first fix did not wait for a relay that was down, because a new network starts its directory first, and the two cases look the
same. The directory now waits in both. So that scripts which start the relays after `/readyz` still work, an empty directory
passes that check until a relay shows it a signed log.

## Cost

A new network accepts no sign-up until each `--relay` of its directory has started. Requests wait for 5 s, and then get a 503
that names the relay. An upgrade from an unsigned log does not wait.

## Tests

`TestDirectoryWithoutItsKeyStartsNoSecondLog`, `TestDirectoryWithoutItsKeyAnswersNothingWhileItsRelayIsDown`
