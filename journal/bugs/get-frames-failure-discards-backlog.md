# One failed or silent `getFrames` cost fetches or 10 s

## Who found it

An independent, model-run test of synchronization. A test of access found the late post.

## How it showed

After one 503 a view fetched undamaged repositories. With two relays, the silence of one delayed a bulk delete by 10 s. A post after an import was 10 s late.

## Cause

Any failure dropped the announced frames, and a request always had its whole timeout. A check that began before a `#sync` timed out forgot that the relay would send no commit.

## Fix

A request is repeated every 200 ms for 10 s, unless the relay lacks the frame or sends another. If none of a relay's requests gets a byte for 500 ms, they are left to a relay that has announced the same commits. A `#sync` above the head makes the repair required.

## Options and wrong guesses

On a slow link, `TestEngineInVirtualTime` first showed up to 28% more bytes from the relays. Measuring silence per relay instead of per request did not help. The cause was that one read of a large frame returned only at its end, so reads are now limited to 32 KiB.

## Cost

A frame can be requested from two relays.

## Test

`TestFailedGetFramesIsRepeated`, `TestSilentRelayLeavesItsFramesToTheOther` and `TestCommitBehindARelaysSyncIsNotAwaitedFromTheStream` in `internal/sync/reposync`.
