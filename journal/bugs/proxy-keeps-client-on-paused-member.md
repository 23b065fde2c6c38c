# The supplied proxy keeps a client on a paused host member

**Found by** an independent, model-run test of replication and the operator's tools, as a lead that was then reproduced on real processes.

**Symptom.** With one of three members paused, each write of one client address timed out. None was acknowledged, or executed after the pause.

**Cause.** The kernel accepts connections for a paused process, nginx has no active health check, and the configuration hashes the client's address, as a view needs.

**Fix.** Hosts and directories need no such affinity. With `least_conn`, only one of three writes timed out, whichever member was paused. But an independent, model-run test of that fix found that
WebSockets count as connections, so a restarted and then paused member got 14 of 14 writes. The configuration uses round robin, with which no two writes in a row timed out, and has a second upstream with the hash for views. At first the manual only advised that edit.

**Cost.** A view's operator must select that upstream. A request that reaches the paused member still waits for its client's timeout.

**Test.** `TestSuppliedProxySendsARetryToAnotherHostMember`.
