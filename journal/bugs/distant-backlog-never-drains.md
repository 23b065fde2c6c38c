# A distant relay or mirror never caught up

**Found by** model-run tests on machines in three sites. After a site was cut off for 35 s, it needed over a minute to catch up.

**Cause.** A stream was one TCP connection, which Linux's default send buffer limits to 21 MB/s at a round trip of 142 ms.

**Fix and cost.** [Lanes](../decisions/stream-lanes.md) carry 130 MB/s there.

**Test.** `TestDistantBacklogIsNotLimitedByOneWindow`. `TestStreamContinuesIfItsLanesAreRefused` runs the former behavior.
