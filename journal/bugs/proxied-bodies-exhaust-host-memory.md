# Bodies that had arrived counted against no budget

**Found by** an independent, model-run test of moderation and abuse. 1,000 proxied POSTs of 1 MiB to a slow service took a host with `--buffer-bytes 128MiB` to 2,876 MiB.

**Cause.** Only bodies that were still arriving were counted. The proxy also copied each one.

**Fix.** `xrpc.ReadBody` reserves every body above 64 KiB until its handler returns, on every route of every role. All have half of `--buffer-bytes`, and one client a quarter. A buffered body is not copied again. [The decision](../decisions/work-of-clients.md) has the mechanism.

**Cost.** A context and a response wrapper for each request that may have a large body. The refusal follows the transfer of the body.

**Tests.** `TestProxiedBodiesStayWithinTheClientsShareOfTheBuffers`, `TestPoolStaysWithinItsCapacityAndAdmitsAClientThatHoldsNothing`.
