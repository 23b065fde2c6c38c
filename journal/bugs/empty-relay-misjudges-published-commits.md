# An empty relay repeated or omitted commits

Found by an independent, model-run test of relays and ingestion, and by independent, model-run tests of the core.

## Symptom

- After a second restart, it published every account's old commits again.
- It never published an account that a limit had excluded.
- One account whose revision was four minutes ahead made it omit the missed commits of all others of that host.

## Cause

The archive has one revision for each host, below which everything counted as published. Only the session that found the disk empty knew it, and it took the highest revision of any account.

## Fix

The state keeps the archive's revisions. A revision over a second ahead of the clock is not counted. The archive also lists the hosts that have ever been above their account limit, and each of their accounts gets one `#sync` in place of its old commits.

A `#sync`, `#identity` and `#account` for every account of every host would also cover missed changes of status and identity. That is 90 million events at the target's size, before the few that subscribers have missed, and was not built. Those subscribers get `OutdatedCursor`.

## Cost

One new object in the archive and one new row, which 2ed7ce04 ignores. If a host's clock is over a second ahead, an empty relay repeats its recent commits.

## Tests

`TestEmptyRelayRepeatsNoCommitAfterAnotherRestart`, `TestEmptyRelayPublishesAnAccountThatALimitHadExcluded`, `TestRevisionFromTheFutureDoesNotCountAsTheHostsPosition`.
