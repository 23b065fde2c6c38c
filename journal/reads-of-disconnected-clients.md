# A view answered reads whose clients had left

**Found by** reading the code, in search of why an overload outlasts its cause.

**Cause.** On a connection that `fastconn` has adopted, a request's context does not end when the client closes it. So a read that had waited for a processor, or
for its turn to fill the cache, was assembled, filled and compressed for nobody.

**Fix.** A read that waited 5 ms or more in either queue asks the kernel whether its client has left, as writes do. `query_refusals_total` counts these as `disconnected`.

**Cost.** One system call for each delayed read. A client that shuts down its sending side gets 503 when its read is delayed, as it could already from net/http.

**Test.** `TestQueuedReadOfADisconnectedClientIsNotAssembled`.
