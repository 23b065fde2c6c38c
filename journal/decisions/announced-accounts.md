# What an empty relay has announced before

## Problem

A relay that has lost its disk knew only the newest revision that it had published from each host. No revision shows a change of status or identity, so it published none that it had missed.

## Options

| Option | Result |
|---|---|
| An `#identity` and an `#account` for every account | 60 million events at the target's size. Rejected before. |
| Resume each host's stream at an archived cursor | Rejected on paper: it fails beyond the host's retention, and no host announces a tombstone. |
| Archive every head | Rejected on paper: 8,000 changed rows a second, to learn what is true of nearly all accounts. |
| **Archive the exceptions, and one position in the directory** | Built. |

Every `did:plc` whose last operation follows the position has changed. An account that is inactive or a `did:web` has an entry of 16 bytes in one of 64 objects. So a million inactive accounts take 250 kB in each.

## Two places compare

The first head of an account is compared with the record. That alone misses a tombstone and a move to a host that the relay does not crawl, which never get a head. It would also let a second loss skip the accounts of a host that is still down, because the position has advanced by then.
So the engine follows the directory from the archived position, and passes on the identities without a head whose host, or former host, the lost relay had published. That alone misses an account whose head is stored first. An account that both see gets two `#identity` events.

## Cost

One conditional write a second while identities change, and one for each object with a changed status. Each session reads the heads once, 100,000 a second, because its predecessor can have ended with unsaved entries. Earlier releases ignore the new objects and rows.

## What remains

A deactivation from the last second before the loss, or from an outage of the archive, is not recorded. If that account is also reactivated before the relay is back, only [a replay of the host's stream](../bugs/unarchived-deactivation-hides-a-reactivation.md) finds it. Archiving first would make the publication of a takedown wait for the archive.
