# Directory timestamps

The 72-hour recovery window is measured between timestamps that the directory assigns, so a clock fault can take away a user's
right to recover an account. The options were reasoned about; the choice is checked by `TestRecoveryWindowSurvivesClockSteps`.

| Option | Fault |
|---|---|
| The leader's wall clock | After a backward step, a recovery is not later than the operation that it nullifies, and is refused. |
| `max(clock, last + 1 ms)` | Above 1,000 operations/s, time runs ahead: by 8 hours after a bulk load of 30 million accounts. |
| `max(clock, last)`, strictly increasing only within a DID | One forward step of three days closes every open window, and then freezes time. |
| The same, and the clock is ignored while it is more than a minute (plus 1% of uptime) from the monotonic clock | Chosen. |

The remaining fault is a clock that is already far ahead when the leader's process starts. A restart has to accept the wall clock,
because a directory that was off for a week looks the same.

Entries can share a millisecond, so the legacy export by timestamp avoids ending a page inside one.

## Where the specification and the reference server differ

The specification allows 7,500 bytes and 5 rotation keys; the server's source allows 4,000 bytes and 10 keys. Submissions follow the
specification. Mirrors apply only the size limit, because published histories contain empty and duplicate key lists. The 20 audit logs
in the reference repository's `interop_tests` gave the expected verdicts in a one-time run; they are not copied here.

The reference server allows 10 operations per DID and hour. Ours allows 1,000 per 72 hours, which still bounds the stored chain.
Neither applies its limit to a recovery. Ours also acknowledges a repeated submission, which makes a retry after
a failover safe.
