# Following a standard directory

**Problem.** A standard directory reports neither the end of its log nor the updates alone. A new host read it from the start without pacing, with two requests
for each page. With 100 million entries it acknowledged a write 10 s after a move, and under a limit of 500 requests in 5 minutes no sign-up succeeded.
Even an idle host sent 600 requests in that time.

**Finding the end.**

| Option | Requests | Result |
|---|---|---|
| `after=` with a time | 1 | That form of `/export` has no sequence numbers to continue from. |
| A flag for the first cursor | 0 | The default would stay wrong. |
| Doubling, then bisection to the entry | About 54 | Above a tenth of the limit at each start with a backlog |
| Bisection of the exponent, then of the value, to within a page | 22 | Chosen |

**A backlog,** after a first start, an upgrade or a long stop, is crossed at one request a second: by its pages, or by resolving every account if those are fewer.
Meanwhile the write lease continues from the end of the log, and the first write of each account resolves its identity. Resolving for every write, the first idea,
would let a busy host spend the allowance that its catch-up needs.

**Steady state.** The periodic poll runs every 5 s, and the extension is tried every 5 minutes: 61 requests in 5 minutes when idle. Writes now hold a lease at a standard
directory too, renewed once a second, so a busy host sends at most 361. A lease as short as with a Mumble directory would take 1,500.

**Cost.** The first write of an idle host waits for one round trip. A move is missed for up to 1.25 s, since a standard directory does not delay it.

**Tests.** `TestHostDoesNotAcknowledgeAMovedAccountBehindAStandardDirectorysBacklog`, `TestFindRecentSeqEndsWithinAPageOfTheHead`.
