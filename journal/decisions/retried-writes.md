# A retried write happens once

## Problem

The host chose record keys, so a write whose response was lost was duplicated by a retry. The web client called such a post
"not posted", and it stayed published after the user discarded it.

## Options

| Option | Assessment |
|---|---|
| An idempotency key in a header | Needs replicated state with an expiry, and works with no standard host. |
| `swapCommit` on every write | Any other write of the account fails it, and a failure does not say who wrote. |
| **The client chooses the record key, and repeats with `putRecord`** | No state at the host, and the reference host accepts it. |

A retry inside one call is not enough, because people repeat the command. The Go client therefore keeps the key of an unconfirmed
write in its session, under a digest of the content, for an hour. `createdAt` derives from the key, so the repeated record is
identical. The cost is that a deliberate second post with the same text, within an hour of a failure, counts as the first.

A stale swap must fail even if the record already has the requested value. Otherwise two clients that both read 5 and write 6
both succeed. For a while, a no-op `applyWrites` returned the previous commit. The independent checker reported that as two
writes with one commit, and the released answers were restored.

The web client withdraws a discarded draft by deleting its key, repeatedly for two minutes and across reloads, because the
original request may still arrive.

An undo asks the view for the remaining duplicates, with a minimum revision. Scanning the collection at the host would need
one request per 100 likes.

## Left

A retry after another device's delete is the subject of
[delayed-duplicate-undoes-later-write.md](../bugs/delayed-duplicate-undoes-later-write.md). A command that is killed by SIGKILL during
the request cannot save its key.
