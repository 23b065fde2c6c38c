# Threadgates and postgates could be bypassed

Found by an independent, model-run test of reads, and an earlier entry of this journal, and reproduced by an independent,
model-run test.

## Symptom

A refused reply was shown if it named another root, was backdated, followed a gate from a clock that was ahead, or came from a
member of a deleted list. It notified through mentions and quotes, and was shown as an ancestor.

## Cause

The gate came from the reply's own `root`. The spared interval started at the post's arrival, which differs between views, and
only `createdAt` placed a reply in it. Membership ignored the list record.

## Fix

A reply is judged by the gate of its parent's thread, and by that of the requested post. The interval lies between the two
`createdAt` values, and the reply's key must also be a TID from before the gate. A list must exist. Every kind of notification and
every ancestor is checked.

## Alternatives and limits

An author who backdates both `createdAt` and the record key is still spared. A repository does not prove when a record was
written, so a view that backfills cannot tell that reply from an honest one. Using the time of arrival would make views disagree;
applying gates to earlier replies would hide honest ones, which the manual promises to spare. No fix is possible: after "reply, gate, any later
commit" and after "gate, backdated reply, the same commit", both repositories have the same records, and no host has to retain the commits in between.

## Cost

A reply's check needs its parent in the cache.

## Tests

`TestThreadgateCannotBeBypassed`.

`TestKnownIssueReplyWithABackdatedKeyAndTimePassesAThreadgate` shows what remains.
