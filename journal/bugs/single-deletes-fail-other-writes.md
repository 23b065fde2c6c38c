# Single deletes failed other accounts' writes

**Found by** a run on 33 machines, in which 6% of other accounts' writes failed during 50,000 single deletes/s, and stayed slow for 18 s.
A model-run study of the limits reproduced it with `purge-single-connection-limit.yaml`: 17 to 20% failed, with a median of 2 to 6 s.

**Causes.**

1. A batch of merged deletes was admitted as one live write. So 400 purging accounts had as many turns as 400 others, nothing slowed their clients,
   and the shedder, which counted each batch once, refused quiet accounts too.
2. Each waiting delete holds a connection. From 15/16 of its limit the host closed every connection after one response, which more than doubled the cost
   of a request, and put each ordinary write at the end of the kernel's queue of new connections.

**Fixes.** A batch that lingers, or has more than two deletes, is bulk work. Near the limit, the host accepts other clients' connections first, and closes
only some of the purge's. [The decision](../decisions/purges-at-the-connection-limit.md) has the options and the figures.

**Cost.** On a saturated host, deletes wait longer. A new connection passes through one more goroutine.

**Tests.** `TestWriteDoesNotWaitBehindTheBatchesOfPurgingAccounts`, `TestNewConnectionsOvertakeThoseOfBulkRequests`, `TestOnlyBulkRequestsLoseTheirConnectionsAtTheLimit`.
