# A paused node hung its share of the requests behind the supplied proxy

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With one of three members paused, a third of the requests got no response for 5 minutes. A paused query node did the same to all of its readers. A second copy of the file failed with "duplicate upstream".

**Cause.** The kernel accepts connections for a paused process, nginx has no active health check, and it must not repeat a write that it has sent. The upstreams had fixed names.

**Fix.** Each request first [probes its node](../decisions/probe-before-each-proxied-request.md). The upstreams' names contain the service's name.

**Cost.** One `HEAD /healthz` for each request. A request that first selects a hung node takes a second longer. One that is in flight when the node hangs still waits.

**Tests.** `TestSuppliedProxySendsNoRequestToANodeThatHangs`. Every test of the proxy now loads two copies of the file.
