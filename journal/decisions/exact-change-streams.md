# Exact snapshots and cursors in subscribeChanges

## Problem

- The backfill merged pages with the feed by offset, and was exact. The snapshot of an account that became visible again had its own code,
  which read pages at whatever offset was current. A complete snapshot could hold half a commit, and older commits followed it.
- A partition flushed 256 KiB of messages before it advanced its cursor, so another partition's cursor message could follow them without covering them.
- 64 idle subscribers held 2.6 GiB: pages of 8 MiB, fills of up to 96 MiB, and their JSON twice over.

## Snapshots

| Option | Verdict |
|---|---|
| Keep a store snapshot open for the subscriber | All pages have one revision, but it cannot resume on another node, and an idle client would block erasure. |
| Read the repository into memory | Unbounded |
| Repeat until no commit intervenes | Never ends for a busy account |
| Queue the account in the same scan as the backfill | Chosen |

The queue must be in the cursor, and a host's migration can put thousands of accounts in it. As it is served in feed order, the offset of its
first element determines it: a resumed stream reads the feed from there without sending.

A commit between two pages used to be a `#change` to an incomplete copy. It is now a page. I first dropped its operations on paths that the copy
had not reached. The existing reconnection test failed with four extra records: a consumer may have applied pages after its last cursor. Deletes are therefore always sent.

The randomized test then hung once on a busy machine. The end of a backfill cleared the whole cursor, with the queue's offset, so an account that was revealed during the last fill was never sent.

## Memory

A shared byte budget would have let idle subscribers block the others, and evicting the slowest would also have hit 64 that read at full speed. So each subscriber's share
became small instead. The pages of a fill share 512 KiB, a subscription has one fill at a time over all partitions, and JSON is written in chunks. A frame starts with its length,
so a message above 64 KiB is encoded twice; fragments would have avoided that, but the lexicon promises one object per frame.

| | Before | After |
|---|---|---|
| Live heap per idle subscriber, records of 900 kB | 25 MB | under 3 MiB |
| Peak process memory with 64 of them | 2.6 GiB | 352 MiB, from 200 MiB without any |

Not bounded by this: a stalled subscriber holds one decoded batch of each partition's feed, so that part grows with the partition count.

## Unconfirmed accounts

After a start from an old disk, reads about an account whose host is unreachable give 503, but a backfill still sent its deleted post. Waiting would let one dead host stop every backfill.
I first marked such a snapshot (739da1b), which leaves the wrong answer to every consumer that ignores the mark. Sending it as hidden needs an event at the confirmation, which the
engine's set of hosts does not give. So the leader now withholds each such account before the partition serves, and reveals it afterwards. That costs a scan of the accounts, only after such a start.
