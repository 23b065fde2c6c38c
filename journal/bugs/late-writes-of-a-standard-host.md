# A move adopted or lost the late writes of a standard host

## Found by

The journal had recorded both cases, and an independent, model-run test showed them on the reference PDS.

## How it showed

A write that had passed the reference PDS's status check committed after the account was deactivated. If that was before the last
copy after the move, the new host signed over it, although it was issued after the move. If it was later, it was lost without a
word.

## Cause

A standard host has no fence, and nothing that it signs proves when it did so.

## Fix

Before the publication, the copy is repeated until the old host's head stands still. A different head afterwards is saved beside
the move's own copy, and the command fails until the owner passes `--late-writes keep` or `discard`. The last step compares once
more, and a write found there is saved and reported with exit status 1.

**Not fixed:** a write that the old host commits after the command has ended. Its check of the status can precede its commit by
any time, and the standard methods offer nothing that waits for it. `TestKnownIssueWriteThatOutlastsAMoveIsLost` shows it.

## Attempts and wrong guesses

Two ideas were rejected from the reference PDS's source, and not built. A write of ours as a barrier waits for the holder of the
account's SQLite lock, but not for another request that is retrying it. A fixed wait covers those retries, which end after 5 s,
but not a host that is paused.

## Cost

The account is inactive until the owner has chosen. A move from a standard host makes three more requests.

## Tests

`TestLateWriteOfAStandardHostIsSavedAndNotAdoptedWithoutConsent`, `TestWritesAfterReactivationOnAStandardHostFollowTheAccount`,
`TestWriteDuringTheLastCopyOfAStandardHostIsMovedBeforeThePublication`.
