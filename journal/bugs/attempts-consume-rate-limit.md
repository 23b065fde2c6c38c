# The host's own retries used up an account's rate limit

**Found by** an independent, model-run test of concurrent identity requests, in which 7 of 24 got 429 under a limit of 60.

**Cause.** Each attempt of an overtaken request took a unit, for records and preferences too.

**Fix.** An attempt with a ticket is not counted. Only members set tickets, and the first attempt is counted before it can be overtaken.
Password checks still count each time: that limit follows a check for being overtaken, so skipping it would give free guesses.

**Cost.** None.

**Test.** `TestOvertakenRequestCountsOnceTowardItsRateLimit`.
