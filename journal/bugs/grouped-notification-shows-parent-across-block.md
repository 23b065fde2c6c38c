# A grouped notification showed a parent across a block

## Found by

An independent, model-run comparison of threads, feeds and notifications with a model of docs/reads.md.

## How it showed

Bob replies to Alice and mentions Carol, and Alice blocks Bob. `getGroupedNotifications` gave Carol Alice's post as the parent of that reply,
where threads and feeds have a placeholder. The author of a thread's root saw the same for a nested reply.

## Cause

`relatedViews` applied the viewer's blocks to a parent, but not those between its author and the reply's.

## Fix

Such a parent is a `blockedPost`. `relatedViews` has one view for each URI, and the same post is often a notification of its own, so the page
ends before a notification that needs the other view. Omitting `parent` instead would violate the lexicon of `replyNotification`.

## Cost

A page with such a conflict is shorter, and its items are visited twice. Each reply costs one check of blocks. Not measured.

## Tests

`TestGroupedNotificationHidesAParentAcrossABlock`
