# A restored host missed events that a relay had received but not stored

## Who found it

An independent, model-run test of operations, while other bugs were being fixed.

## How it showed

With a slow disk or a paused relay, the host ended its recovery without acknowledged posts. The relay then published them, and the next write forked the repository.

## Cause

`pendingBytes` ended when events entered a batch, not when that was stored. Events in the socket of the former process's subscription were not counted at all.

## Fix

`pendingBytes` includes every frame of the host's accounts until it is stored. With `drain=true`, `getHostStatus` first waits for the end of the subscription and of the repair requests that were open, and gives 503 after 1.5 s.

## Cost

A new optional parameter.

## Test

`TestPendingBytesIncludeTheBatchThatIsBeingStored` and `TestDrainHostWaitsForTheEndOfTheOpenSubscription` in `internal/sync/reposync`.
