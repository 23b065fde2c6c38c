# Drafts were lost, posted twice or posted under another account

## Found by

An independent, model-run test of the web client in Chromium.

## How it showed

A correction typed during a submission was dropped. Two tabs overwrote each other's draft or posted it twice. After a sign-in in
another tab, the open draft went to that account.

## Cause

All tabs shared one storage key, the record key was chosen at the first submission, and the author was whoever was signed in then.

## Fix

The inputs are locked during a submission. A draft has its record key from its first character and belongs to one account. A tab
whose stored draft has been replaced moves its own to another key. A change of account closes the dialogs.

## Attempts and wrong guesses

The Web Locks API would give each draft one owner, but a view that is served without HTTPS does not have it.

An independent, model-run test of this fix found that a second tab reused the key of a post that the first had published and
deleted, so another text inherited its likes. A draft that has been sent, by any tab, now gets a new key when its content changes
and the post is absent.

## Cost

None.

## Tests

`test/browser/drafts.test.js`.
