# Writes that a deposed leader displaces

A host without an archive loses the disks of a majority, and the remaining member is a deposed leader. Raft commits the end of its log. If that has a commit t of an account, the commits c that the others
acknowledged have the same parent, and do not extend the head. They came back only from a `--view`. Otherwise the account was fenced, or c was listed as lost.

| Option | Result |
|---|---|
| Discard the end of the log | [Tried twice](../bugs/survivor-tail-reuses-sequence-numbers.md). The others may have committed and acknowledged it, so this can delete the last copy of a write. |
| Compare it with the relays before Raft commits it | Not built. Raft would have to stop in a running process, the empty members would have to wait for that, and a relay that has only a part of it decides nothing about the rest. |
| Undo t, and replay c | Not built. The records that t has replaced or deleted are gone. |
| Keep t, and repeat the writes of c after it | Chosen. |

If c has t's parent, then t was never committed, so its client got no success, and it may take effect at any time after its request. The result has every acknowledged write, with its records and request IDs.
This does not merge two histories of acknowledged writes, which is why it applies only to the events that the group marks as disputed after the loss of a majority.

- Each repeated commit gets the lowest revision above both the head and its original. So its minimum revision is met once it is back, and it is not listed as lost.
- The host follows the signed `prev` of each commit, and stores the last one that it has repeated. An interrupted recovery continues there, also if t has the later revision.
- Subscribers have other events under the disputed sequence numbers. The host announces the head, status and identity of those accounts again, under new numbers.

It costs one more pass over the relays' streams, only if there are disputed events.

## What remains

- The repeated commits have other CIDs. A condition such as `swapRecord` in t or c was checked without the other.
- The directory has no such repair, since an operation's signature covers its parent, and only the owner can sign it again.
- A start on copies of all disks marks no event as disputed, because it looks like a power loss.
- A subscriber that resumes below the disputed numbers reads other events under them than an earlier one has.

Tests: `TestWritesThatADeposedLeaderDisplacesAreRecovered`, `TestCommitUnderAReusedSeqIsAnnouncedAgain`.
