# A crawl must not delay a takedown

## Problem

A standard host with 3,000 accounts allowed 10 requests a second. During its first crawl, a takedown, a deletion and a gap each took 695 s at a relay,
and a ready view showed the posts meanwhile. All requests to a host shared one queue in order of arrival, and the crawl used up every window.

## Decision

Reading the code showed three causes. They were changed together, so no figure exists for one alone.

| Cause | Change |
|---|---|
| One queue | Four priorities with their own queues: urgent, suspected change of status, repair, backfill. Status is separate from repair because an outage leaves thousands of stored accounts to repair. |
| The crawl uses the whole window, which is five minutes at the reference PDS | With `RateLimit-*` headers, the backfill stops at 20% of the limit and repairs at 5%. |
| A check that got 429 backed off by itself for up to 10 s, and gave up after five attempts. A crawl empties a new window in about a second. | Such a check stays due, and only the host backs off. This is what helps when the host sends no headers. |

All three now take 1 s in the same setup. The crawl of a rate-limited host is up to a fifth slower.

## What went wrong on the way

- The first version took each response's `RateLimit-Remaining` as the current value, and stopped repairs at 10%. A gap in a test then waited for the next window: responses
  arrive out of order, and a dozen requests are in flight when the backfill stops. The lowest value of a window now counts.
- With quota left, the audit's sweeps kept succeeding, and readiness counted them as progress. A view that had become ready after 30 s now would have waited
  for 330 s. Readiness no longer waits for a host whose next window is further away than its base time.
