# The browser: one way to restore a page

## Problem

Back showed a cached page as it was, unless the user's own write had outdated it. A reload and a failed refresh lost the position.

## Options

| Option | Result |
|---|---|
| Load the page anew on each Back | Not built. It loses the marks of new notifications, the text of a search, and the page itself during an outage. |
| Show the cached page, and update it in the background | Not built. Each Back would show deleted posts for a moment, and replace the elements under the pointer. |
| Update first, for at most 1 s | Chosen. After the user's own write, Back waits for the whole update, as before. |

A page consists of parts with an updater each: its list, a thread's anchor with its ancestors, and a profile's header. `updatePage` runs them for Back, after a post, and after a reload,
whose position and number of pages come from `sessionStorage`. A refusal, such as `NotFound`, loads the page anew. Any other failure keeps the cached page, with a notice.

The cost is one request for each loaded page of the list, in sequence, on each Back. Its latency was not measured.

## Wrong guesses

- Back was first made to add new items above a reader who had scrolled. The item stayed in place, but an existing test of the scroll offset failed, and it was right: the reader takes what is above for read.
  Such a Back now only removes and updates items.
- A difference of 7 pixels after a failed refresh looked like a fault of the restoration. Playwright had scrolled before its click.
