# A stall was charged as work

**Found by** reading the scheduler, in search of the cause of a run of `peak.yaml` that did not recover from a stall of 2 s.

**How it showed.** In virtual time, on one saturated processor, a turn that spanned a stall of 5 s delayed the next one of its kind:
a commit by 2.5 s, a fill or the same client's read by 5 s, and bulk work by 40 s. On real processes, a pause of 2 s
raised the time charged to a view's live class from 0.8 to 5.8 s in one interval.

**Cause.** A turn costs its wall time. The fair queue then serves the others until they have had as much, and forgets the difference only
when it is empty, which it is not after a stall. Each turn in progress added the whole stall.

**Fix.** The scheduler ticks while work waits. So after 100 ms without an arrival, a release or a tick, either nothing waited or the
process was paused, and turns are charged only from then on. A turn that blocks in a running process, as on a disk, costs its class at most 100 ms, because its
processor is given out again. Its tenant still pays for all of it. One limit for both would have let a client with requests of seconds exceed its share.

**Cost.** Requests that compute for more than 100 ms without yielding can give their class more than its weight.

**Not shown.** The lasting collapse did not repeat at a smaller size, even before this fix, so this may not be its cause. See [read-overload.md](../decisions/read-overload.md).

**Tests.** `TestStalledTurnDoesNotStarveLaterWork`, and `TestTenantPaysForAllOfALongTurn` for what must not change.
