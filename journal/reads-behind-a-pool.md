# Reads wait for seconds in a client's connection pool

**Found by** a run of `peak.yaml`. After a stall of 2 s, reads took 4 to 8 s until the run ended, although a view promises to refuse after 1 s.

**Cause.** A pool of N connections puts at most N reads into the scheduler's queue. If the node answers N reads within a second, none times out there,
and the excess waits in the pool, where the node does not see it.

**Status.** Open. `TestKnownIssueReadsBehindAConnectionPoolAreNotRefused` shows it in virtual time.
