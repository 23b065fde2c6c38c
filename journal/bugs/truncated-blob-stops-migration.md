# A truncated blob stopped every migration, and a return ignored the handle

## Found by

An independent, model-run test of the clients.

## How it showed

The reference PDS sent less of a blob than its `Content-Length`, and each run failed after 90 s. A move to a host with an earlier
copy published that copy's handle.

## Cause

Every failed read counted as a network fault. The handle was chosen only at a sign-up.

## Fix

A response that twice fails or stalls at the same offset marks the blob as unavailable for the rest of the run. An existing
account is renamed.

## Attempts and wrong guesses

The first version forgot the blob between the three copies of a move, and so waited three times, once with writes stopped.

## Cost

A stalled blob delays a run by 60 s. A standard host that cannot rename the copy keeps its handle, with a warning.

## Tests

`TestTruncatedBlobIsReportedAndABrokenTransferIsRepeated`, `TestReturnToAFormerHostTakesTheNewHandle`.
