# A relay published commits twice after a partial write, and refused its own cursor

## Who found it

The journal already had it, and an independent, model-run test reproduced it. An independent, model-run check of clients' histories found the refused cursor.

## How it showed

After a full disk, the stream had the same commits under two sequence numbers. On an old disk, a cursor that the relay had issued gave `FutureCursor`.

## Cause

The store's update is in the last event of a batch, so a torn batch leaves frames without heads. A cursor was compared with the end of the log, although an old disk knows only that its numbers are below the clock.

## Fix

At a start, the frames after the last update are recorded, and left out when the engine applies them again. A cursor between the end of the log and the first number of this start gives `OutdatedCursor`.

## Options and wrong guesses

Truncating the log was rejected: the commit of an earlier batch can publish the first frames of the next.

## Cost

One small key in the store.

## Test

`TestFramesOfATornBatchAreNotPublishedTwice` and `TestRelayWithAnOldDiskAcceptsACursorThatItMayHaveIssued` in `internal/relay`.
