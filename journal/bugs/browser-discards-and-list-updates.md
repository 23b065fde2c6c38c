# The browser: discarded drafts, counts and cached lists

## A discarded draft

Discarding only removed the draft from storage. A submission that waited for a hanging host went on, and published it. A submission has several
requests, and the last can be in the host's buffers already.

| Option | Result |
|---|---|
| An `AbortSignal` for the submission | Not built. It misses a discard in a reopened dialog or another tab, and a request that has left the browser. |
| Refuse to discard during a submission | Not built. The user then cannot stop a post for as long as the host hangs. |
| Always delete the draft's record key | Not built. A post whose response was lost yesterday may have replies, and a draft must not delete it. |
| A stored withdrawal | Chosen. |

A withdrawal is an entry in `localStorage` under the record key. Every submission reads it immediately before its write. The browser then makes an empty
commit and advances the version, which invalidates a delayed request. If the discard came during the first attempt, the user has never seen a post, so
one that arrived first is deleted. The entry outlives the page, and is retried every 30 s. The post can be public between its commit and that deletion,
or until the browser is opened again. A request of a later attempt that arrives before the empty commit stays published, as the dialog says.

## Counts

A click added 1 to the count, and a failure subtracted 1. A response between the two replaced the count, so the result was off by one. Now a stored count
includes the user's record if and only if `viewer` names one, and a write in progress is only applied when rendering. A failure has nothing to undo.

That was not all. The corrections for a lagging view were dropped as soon as any read confirmed the write, although an earlier response could still
be on its way. They now stay until every load that began before the write has ended.

## Cached lists

A repost, quote or follow discarded the cached pages, so Back returned to the top.

| Option | Result |
|---|---|
| Edit each list locally | Not built. It repeats the view's rules for each feed, and cannot know what a follow adds. |
| Read the first page again, and merge it | Not built. It leaves a gap after 25 new items, and misses a reply on a later page. |
| Read the loaded pages again | Chosen. The position and the focus refer to item keys instead of pixels and elements. |

The cost is one request for each loaded page, in sequence, at the first Back after such a write. Up to four more pages are read if new items have pushed
the visible ones further down. Its latency was not measured.

## Links in text without spaces

A path may have CJK letters (`/wiki/2024年`), and so may the next word (`/p/123了解`). No rule decides both from the link alone. The text before it does: after a CJK
character, any CJK letter that follows an ASCII letter or digit ends the path. After a space, only hiragana and Hangul do, which begin particles.
