# A paused view made a host run out of file descriptors

**Found by:** an independent, model-run test of hosts.

**Symptom:** With a limit of 4,096 descriptors and 2,500 proxied reads waiting, the store could not create a file and the process exited.

**Cause:** Only accepted connections were counted. Each proxied read also holds an outbound one.

**Fix:** Accepted and dialed connections together get seven eighths of the limit, and a dial above that fails. A proxied request, or the fetch of a
DID document for a client, also counts against the clients' three quarters and gets 503 when those are nearly used, which keeps descriptors for
replication and the directory. The pool of idle connections scales with the limit.

**Rejected or failed:** A fixed share for outbound connections would break a relay that follows more hosts than that share.

**Cost:** A host that proxies needs two descriptors of the clients' share for each such request.

**Test:** `TestDialsAndReservationsLeaveDescriptorsForFiles`.
