# Deferred deletes were never answered beside busy connections

**Found by** an independent, model-run test of the changes to a host's admission. No release has the bug.

**How it showed.** Other clients kept 3,650 of a host's 4,096 connections in use, with one request each every 0.7 s. A session then sent 20 deletes on new connections.
17 of them had no response within 20 s, although 440 connections were free and a create was answered. With 3,400 connections, and at 2ed7ce04, all 20 were answered.

**Cause.** The listener took a [deferred connection](../decisions/purges-at-the-connection-limit.md) only while an eighth of the limit was free, and after every other connection.
That assumed that the purge itself holds the connections. Only idle connections and those of bulk requests were closed to make that room, so busy ones, such as a proxy's pool, held it for any time.

**Fix.** While deletes hold under 1/32 of the limit, the listener takes one deferred connection every 10 ms, with or without room, and ahead of the others.

**Cost.** None in a purge at the limit, whose deletes hold far more than that share. The workload of that decision was not run again.

**Test.** `TestDeferredConnectionIsServedWhileOtherClientsHoldTheRoom`.
