# With a standard directory, a token of a new key gets 401

## Found by

An independent, model-run test of feed generators and standard directories.

## How it showed

After `rotateSigningKey` or a move, a view with `--standard-directory` answered the account's reads with 401 `BadJwtSignature`, in 3 of 3 runs.
After a move it lasted 1 to 1.5 s, with polls 2 s apart and no export stream. Without the flag, the first read succeeds.

## Cause

`verifyAfterBarrier` takes a passed barrier as proof that the stored key is current. With that flag, a barrier passes while the last poll is
younger than `--directory-max-lag`.

## Fix

Open, and not attempted. The read should wait for a poll that started after the request, or get 503. A query node cannot request such a barrier
from an indexer, so that needs a change of their protocol.

## Tests

`TestKnownIssueTokenOfANewKeyIsRefusedDuringTheIdentityLag`, which is expected to fail.
