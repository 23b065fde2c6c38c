# Cached pages and a lagging view showed an undone state

## Found by

An independent, model-run test of the web client in Chromium.

## How it showed

Back showed deleted text, unfollowed accounts' posts and a lifted block. Mutes from another device and the ages of posts never
changed. A like looked undone after a read from a lagging view, and was made twice.

## Cause

Only the fields of posts and profiles followed a change, not the membership of lists. A stale response overwrote the viewer's
state.

## Fix

A write discards the cached pages that it can affect. Mutes and ages are refreshed at each navigation and every 30 s. The user's
last like, repost, follow or block overrides a response until one confirms the last write.

## Cost

Back loses the position in a list after a post, a follow, a repost or a block. After a reply it keeps the position, and so does
not show the reply in a feed. One request for the preferences per navigation.

## Tests

`test/browser/staleness.test.js`.
