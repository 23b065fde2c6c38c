# Concurrent deletions on a full disk ended a host

**Found by** an independent, model-run test of the limits.

**Symptom.** 32 connections deleted scattered records on a full disk, and the host exited with `no space left on device`.

**Cause.** A request was compared with the floor of 8 MiB when it started. Nothing counted the requests that had been admitted and had not yet written.

**Fix.** Each write of records reserves an upper bound of its bytes until it is committed, and waits while other reservations cover the headroom. Unsynced events and pending proposals count too. See [the decision](../decisions/full-disks.md).

**Cost.** Two atomic additions and a clock reading for each request.

**Tests.** `TestConcurrentDeletionsStopAtTheirFloor`, `TestConcurrentReservationsExceedTheHeadroomByOneAtMost`.
