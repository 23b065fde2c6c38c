# Which services the host keeps private state for

**Problem.** The host served mutes, bookmarks, drafts and `updateSeen` itself for every service in `Atproto-Proxy`, and added `seenAt` to its reads. The reference
AppView stores that state and refuses that parameter, so one `updateSeen` broke its notifications for good.

| Option | Result |
|---|---|
| Keep state only for `--view` | Rejected. The web client names its own view, which need not be the host's, and would lose mutes. |
| A marker in the view's DID document | Rejected. Views of 68e91c97 lack it, and hosts upgrade first. |
| Forward, and fall back after a 501 | Rejected. A read gives no such signal, so the host would not know whether to apply mutes. |
| One anonymous probe an hour, for a header that every Mumble view sends | Chosen. An unavailable service fails the request, because either guess stores state where no later read finds it. |

## Reading one's own write

The reference PDS merges recent records into the responses of six methods. A minimum revision covers every method, counts included, and needs no code
that builds views. A fixed timeout would delay every read while a view lags, so the deadline is 2 s after the commit instead: an account that has not just written
sends no header and pays nothing, and the host keeps no state for it. After a 412 or 503 the host asks again without the header.
Before, most of 100 immediate reads missed their post; afterwards none did.

## The unread count

Sending up to 2,000 mutes to the view would reveal them and exceed a URL. The host asks for the view's own count, which is an upper bound, and pages until it has
seen that many unread items. With nothing unread, the usual case, that is one count instead of a page of 100 hydrated notifications.
