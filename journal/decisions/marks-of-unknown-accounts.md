# Which responses an unknown account marks

## Problem

One bit for each partition said that some account was unknown, and marked every response of the view with `Mumble-Incomplete`. At 0.7 moves a second,
half of all reads had it. One host that was down kept it set, and one that was gone also gave 503 for batches, threads and the subscribers of its lists.

## What is an omission

The bit stood for three different states.

| State | What the view hides or lacks | Now |
|---|---|---|
| Withheld after a change of key or host | Records that it has | Exactly the lists that have or had them are marked. |
| Never fetched from a host that is down | Records that it has never seen | No list is marked. This is lag, like an unseen commit of a stored account, which was never marked. |
| An old disk, or an unfinished first backfill | Records that it may have served before | Everything is marked, because nothing says where they were. |

## Withheld accounts

Options, compared by reasoning:

| Option | Why not |
|---|---|
| Remove the entries at once, as before, and mark their keys | Almost every account follows or likes the most popular ones. At 5 moves a second their profiles and posts would be marked most of the time. |
| Never remove them | Spam that was signed with a stolen key would stay in counts for as long as the new host is silent. |
| A stored count of withheld entries for each key | A second lookup for every count and list of every read, and a format step that rewrites indexes |
| Query nodes collect the keys from the removals in the feed | A node that starts later lacks them. |
| **Keep the entries for 3 s, then remove them and name their lists in the feed** (chosen) | A count includes a withheld account's last verified records for up to 2.25 s without a mark. |

An ordinary move ends within that time. It now changes no entry, where it used to remove and restore all of them, so a large account is also back sooner.
Readers hide its items, as they already did for an unconfirmed account, and mark only the page on which they did.

The leader removes the entries with a command of its own, so that members need no common clock. Each member derives the set of lists from its own store, a second
before that. If it is late, as after a restart, the old bit covers the gap. The set is 8 bytes for each list, is sent only when it changes, and costs a read nothing while it is empty.

## Reads that failed

A batch and a thread now omit what is unknown and are marked. An unknown gate still refuses every reply. A blocked list whose owner was never fetched has no members:
the alternative was 503 for each of its subscribers, for good. While the view has lost accounts, such a list still fails its subscribers' reads,
because the view may have enforced that list before.

## Measurement

A scaled copy of `workloads/dead-hosts.yaml` on 12 processors: 20,000 accounts, 2,500 commits/s and 2,600 reads/s, one of 20 hosts destroyed, 5 moves a second, and eight reboots. One run each.

| Nodes | Marked responses | Failed reads |
|---|---|---|
| Release 68e91c97 | 95.4% | 0 |
| This design | 45 of 182,007, or 0.025% | 0 |

## Tests

`TestSupersededAccountLeavesItsListsOnlyOnceTheyAreNamed`, `TestFeedNamesTheListsOfAnAccountWhoseHostDoesNotAnswerAfterARotation`,
`TestWithheldKeysMarkOnlyTheirListsAndCounts`, `TestAccountThatWasNeverFetchedFailsNoOtherRead`.
