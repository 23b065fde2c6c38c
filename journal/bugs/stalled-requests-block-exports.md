# Requests without a body held every export slot of a view

**Found by** an independent, model-run test of moderation and abuse. Five addresses with 16 `getHeads` requests whose bodies never arrived made a view refuse every `getRepo`.

**Cause.** The slot was taken before the body was read, and nothing could take it away.

**Fix.** The body is read first. The slots are a host's kind of pool, in which a client that has none preempts one that has several. A query node names the client to the indexer, which divides its own slots in the same way. [The decision](../decisions/work-of-clients.md) has the mechanism.

**Cost.** An indexer without a free slot waits 1 s before it refuses.

**Tests.** `TestStalledRequestsDoNotBlockExports`.
