# Takedowns in a view

## Problem

An operator must be able to hide an account or a record. Counts must still equal their lists, the repository must stay synchronized, and an audit must not report damage.

## Options

| Option | Verdict |
|---|---|
| Query nodes filter by a list | Counts and apps' lists would still include the entries, and every endpoint would need the check. |
| Delete the record | The next repair restores it, and the listed records no longer give the signed root. |
| Move the row to another table | Listings and snapshot diffs would have to merge two tables. |
| A flag in the row | Chosen. Reads pay nothing, and readers of the feed see a deletion. |

The row's header had no free bit, so the flag is a prefix that no header starts with: a varint that is not minimal. The decision itself is a key of the checkpoint, which a split
already hands over. A write reads it only for an account that has had a record taken down, so that deleting and recreating a path does not end the takedown. An account's takedown reuses the job that removes
the entries of an inactive account.

A new partition needs the hidden record, so the feed carries its value beside the deletion. The query cache took the presence of a value for existence, and would have kept showing it; that was found by reading before it shipped.
