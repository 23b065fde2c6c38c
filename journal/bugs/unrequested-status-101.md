# A response with status 101 defeated every timeout

**Found by:** an independent, model-run test of access control.

**Symptom:** One such response stopped a view's ingestion or a host's fencing for good, and gave an account a raw tunnel through the host's proxy. The
node then ignored SIGTERM.

**Cause:** For status 101, net/http returns the connection itself as the body, and the request's context no longer cancels it. Reading the error body
never ended.

**Fix:** `netclient` closes such a response and returns an error, unless the request had an `Upgrade` header. `xrpc.ReadError` does not read that body
either, for a Go program that brings its own HTTP client.

**Cost:** None.

**Test:** `TestUnrequestedUpgradeIsAnError`.
