# A catch-up takes the readers' processors

**Found by** runs of a view with 4 processors after a directory outage ([deferral.md](deferral.md), "A small view became worse").

**Cause.** Late commits are live work, which has twice the weight of reads, however many of them wait.

**Status.** Open. `TestKnownIssueCatchUpTakesTheProcessorsOfReads` shows it in virtual time.
