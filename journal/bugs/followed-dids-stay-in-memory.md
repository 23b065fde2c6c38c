# A query node kept every DID that a reader had ever followed

**Found by** an independent, model-run test of the limits under stress. A million updates of 200 follows took a view with `--cache-bytes 64MiB` above its heap limit.

**Cause.** Each subject got a dense ID, and the table of IDs never removes one.

**Fix.** The IDs of DIDs that are only followed have a budget. Beyond it, a set of follows keeps a hash, which is part of the cache. [The decision](../decisions/ids-of-followed-accounts.md) has the options.

**Cost.** None within the budget. Beyond it, such a follow takes 16 bytes instead of 12, and a lookup in each timeline.

**Tests.** `TestFormerFollowsTakeBoundedMemory`, `TestFollowsOfAccountsWithoutAnIDStayExact`.
