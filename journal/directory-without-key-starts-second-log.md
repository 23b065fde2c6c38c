# A directory without its key starts a second log

## Found by

An independent, model-run test of operations.

## Symptom

A directory with `--relay` started on an empty disk, or from a backup older than its key. It denied existing identities, and
acknowledged sign-ups that the later rebuild lost.

## Cause

It generated a key without asking any copy.

## Fix

It first asks each `--relay` for its checkpoint. If one has a signed log, it answers nothing and names the remedies. A relay that
does not answer is not awaited here, because a new network starts its directory first.

## Cost

A first start waits up to 5 s for a relay that accepts connections and does not answer.

## Tests

`TestDirectoryWithoutItsKeyStartsNoSecondLog`

`TestKnownIssueDirectoryWithoutItsKeyStartsASecondLogWhileItsRelayIsDown` shows what remains. An empty directory with a silent relay has the
same flags, disk and answers in a new network as after a loss. Waiting would stop every first start that brings up the directory before
its relays, as `mumble up` and the manual do; a flag for a new network would be an incompatible change. Neither was built.
