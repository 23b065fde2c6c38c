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

An independent, model-run test of the operator's tools then lost a sign-up in a directory without `--relay`, as in the manual's example.
A host now stores the directory's checkpoint key. It refuses a sign-up if that key has changed, and the directory knows none of its first
eight identities. The example names its relay.

## Alternatives

Reasoned only. A host that submitted its genesis operations again would fill the second log with outdated keys. A directory that obeyed
any relay's claim of another log could be stopped by a stranger.

## What remains

Without `--relay`, the directory has the disk and flags of a new one, and a host without accounts has those of a new network.
`TestKnownIssueNewHostSignsUpInTheSecondLogOfADirectory` is expected to fail.

## Cost

A new network accepts no sign-up until each `--relay` of its directory has started. Requests wait for 5 s, and then get a 503
that names the relay. An upgrade from an unsigned log does not wait. A host requests a checkpoint after a sign-up, unless it has one from the last 100 ms.

## Tests

`TestSignUpIsRefusedWhileTheDirectoryHasASecondLog`, `TestHostWithoutAccountsFollowsANewDirectory`,
`TestDirectoryWithoutItsKeyStartsNoSecondLog`, `TestDirectoryWithoutItsKeyAnswersNothingWhileItsRelayIsDown`
