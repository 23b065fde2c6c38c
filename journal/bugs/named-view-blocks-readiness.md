# A named view that was down kept a whole view from serving

**Found by** an independent, model-run test of ingestion. With one sign-up every 3 s on a healthy host, `/readyz` still gave 503 after 122 s.

**Cause.** Any repair of any host counted as progress of the import, and progress restarted the only timeout.

**Fix.** Only the import's own work counts. Readiness also has a deadline for it: 100 ms for each account that the directory gives those hosts, beyond
the base time and the scan.

**Cost.** None.

**Test.** `TestNoNamedViewExtendsAWait`.
