# A rebuilt view omits the replies under an inactive account's post

Found by an independent, model-run test of the core. It has no fix.

## How it showed

A view started empty while the author of a thread's root was deactivated. It omitted the replies of active accounts to each other, marked `records`, for as long as that lasted. A view that had the account showed them.

## Cause

No host serves an inactive repository, so the view cannot know whether the root has a threadgate.

## Why it stays

Take two networks that differ only in such a gate. A new view receives the same bytes in both, so it gives the same answer in both. It either omits allowed replies in one, or shows refused ones in the other.
The omission is marked, and ends when the account returns or is deleted. Showing them would let anyone pass a gate, which `TestRepliesUnderAThreadgateThatTheViewNeverReceivedAreOmitted` forbids.
A 503 would fail the notifications of everyone in such a thread, without an end.
