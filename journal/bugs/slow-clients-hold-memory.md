# Incomplete bodies and unread responses held memory without a bound

**Found by:** independent, model-run tests of access control and of hosts.

**Symptom:** 100 connections that withheld their last byte took over 1 GiB of a directory. Unread `listRecords`, audit logs and filtered responses
each held megabytes for good, and one of them stopped the erasure of deleted accounts.

**Cause:** `ReadBody` had no budget. Ordinary responses had neither a budget nor a write deadline, and some were written while a snapshot was open.

**Fix:** Every node keeps large arriving bodies within 64 MiB and large unsent responses within 128 MiB. Beyond that it aborts the transfer that has
gone longest without moving 64 KiB. A response that sends less than 256 KiB in a minute closes its connection, unless its handler manages the
deadline. Reads of a host respond after their snapshot is released, and the directory streams its logs.

**Rejected or failed:** A budget that refuses by address lets each new address take half of the rest, and treats all clients behind one proxy alike.
Accounting in the connection's `Write` missed a handler that blocks while net/http flushes its first 4 KiB. `WriteTimeout` would end streams and long
polls.

**Cost:** Two allocations and a timer for each request outside the frequent methods, and one copy of a buffered response. An export or a blob download
still holds its snapshot while it progresses.

**Test:** `TestIncompleteBodiesAreBounded`, `TestUnreadResponsesAreBoundedAndTimeOut`, `TestResponseIsSentAfterItsSnapshotIsReleased`,
`TestLargeAuditLogIsStreamed`.
