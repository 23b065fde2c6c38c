# A poll did not follow its post

## Found by

An independent, model-run test of the web client in Chromium.

## How it showed

A poll that had been removed from a draft was published, a deleted post left its poll, and an option above 200 bytes hid the post
from the feed of polls.

## Cause

The poll was written first, as a commit of its own, and nothing else knew of it.

## Fix

One `applyWrites` creates both. Deleting the post deletes its poll. Long options are refused.

## Cost

None.

## Tests

In `test/browser`: "a poll is published and deleted with its post, and is not called verified".
