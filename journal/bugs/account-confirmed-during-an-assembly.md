# A page showed only the older posts of an account that had just been confirmed

## Problem

`mumble check` found one wrong response in 4,143 at 570bfcc4, after a view had started on an old disk while a host was down. A timeline showed 11 older posts of an author
with the current revision, and skipped 4 newer ones. It had `Mumble-Incomplete: records`, but P3 allows only the omission of the whole account.

The cell of an unconfirmed account expires after 125 ms, because no change announces its end. A read at a later snapshot then fills it again, and the new cell is valid for earlier pins too.
An assembly looks up the author for each item. One that was running at that moment omitted the items before the replacement, and showed those after it.
Each such omission sets the mark, so an unmarked page of this kind is not expected, and none was seen.

The first guess was wrong: that the feed index had the old disk's state, and the cells the new one. The skipped posts were only the first on the page.

## Options

| Option | Verdict |
|---|---|
| Make the new cell valid only for later pins | It restarts every read that is waiting for a fill, at each expiry. An eviction hides that there was an earlier cell. Not built. |
| Repeat an assembly if a cell with an expiry was replaced during it | It has no bound while many such cells are being renewed. Not built. |
| **An assembly keeps the first value of each cell that has an expiry** | Chosen. It also covers handles and partial cells. A read without such cells allocates nothing, and has two more comparisons per lookup, which were not timed. |

## Result

`TestAccountThatIsConfirmedDuringAnAssemblyStaysUnconfirmedInIt` fails without the change. In a temporary build that sleeps before each item of a page, 8 clients read a timeline of 100 posts over HTTP
while its author was confirmed, 10 times. Before the change, 66 of 504 pages had only a part of the posts, all marked. After it, none of 494 did. Without the sleep, a similar test found none in 63,497 pages.

The opposite order is not covered. A confirmed account's cell would have to be evicted just after its use, and be filled as unconfirmed, within one assembly. That has not been observed.
