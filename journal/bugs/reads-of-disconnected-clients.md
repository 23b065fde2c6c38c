# Queued requests were served for clients that had left

**Found by** reading the code, in search of why an overload outlasts its cause.

**Cause.** On a connection that `fastconn` has adopted, a request's context does not end when the client closes it. So a read that had waited for a processor, or
for its turn to fill the cache, was assembled, filled and compressed for nobody. A host checked its client only before a wait of up to 5 s, and then committed the write.

**Fix.** A read that waited 5 ms or more in either queue asks the kernel whether its client has left, and so does a write after its wait for a processor. `query_refusals_total` counts such reads as `disconnected`.

**Cost.** One system call for each delayed request. A client that shuts down its sending side gets 503 when its read is delayed, as it could already from net/http.
Merged deletes, and writes that a follower has forwarded from an adopted connection, are still committed. That happens once per connection.

**Tests.** `TestQueuedReadOfADisconnectedClientIsNotAssembled` and `TestQueuedWriteOfADisconnectedClientIsNotCommitted`.
