# One large frame blocked a stream for good

## Who found it

Independent, model-run tests of synchronization and of external peers.

## How it showed

A valid commit of 5,000,000 bytes stopped every subscriber of a relay. A larger frame stopped the relay's subscription to that host. Restarts did not help.

## Cause

The relay's sequence number is up to 8 bytes longer than the host's, so the stored frame exceeded the limit. A subscriber ended the connection at such a frame, and resumed before it.

## Fix

A relay publishes a `#sync` for a commit that could exceed the limit with its own number. A server leaves out an oversized frame that its log already has. A subscriber discards the rest of an oversized frame, and treats its start as a malformed frame, so the cursor advances.

## Cost

Views fetch such a commit from its host.

## Test

`TestRelayRepublishesNoFrameThatItsSeqMakesTooLarge` and `TestOversizedFrameDoesNotBlockTheStream` in `internal/sync/reposync`; `TestFrameSizeLimit`, which expected the connection to end.
