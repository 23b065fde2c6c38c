# A relay's replay confirms an old disk

## Problem

After a start on an old disk, only its host could confirm an account. With that host gone, its accounts stayed unavailable and every response stayed marked, although a relay had replayed all that was missing.
Relays had confirmed hosts before, and that [was wrong](../bugs/unconfirmed-account-is-served.md): the view may have fetched a delete from the host that the relay never received.

## Options

| The archive's record also has | Why not |
|---|---|
| Each relay's cursor | It says nothing about commits that were fetched from a host, or that a relay omits in its replay. |
| That, and the last fetch from each host | Two conditions, and it still trusts the relay to replay what it once sent. |
| Every account's revision | 30 million entries, each second |
| **A sum of the hashes of each host's heads** (chosen) | One head that differs keeps the whole host unconfirmed. |

The sum needs no trust in any source, and no notion of a replay's end. It also confirms a host that was already gone when the disk was copied. It is compared after every change,
so a replay that goes beyond the record counts too, if it passes through the recorded state.

The leader keeps the sums of what it has submitted, which is never behind what it has served. A host that is still unconfirmed keeps its earlier digest in the record. Otherwise a second
restart would confirm the old disk against itself. A host that answers is still asked, which closes the record's gap of one second.

## A wrong guess

The first version recorded every host's digest each second. A view that fetched a delete from a host, and crashed with that host within the second, then confirmed an old disk
against the earlier digest and served the deleted post. An independent, model-run test found it. So a running partition records only the hosts that it cannot reach, and a shutdown records all.
A host and a view that fail together therefore still need that host, or a named view. Clearing a digest before each fetch would cover that case, but make ingestion wait for the archive.
[Marks before each fetch](../bugs/recent-copy-lacks-a-fetched-commit.md) were built later, and do not close it: a record that ends before the host's failure is also that of a view which lost its archive then, and went on fetching.

## Cost

Two hashes of about 150 bytes for each change, and one scan of the heads in the background when a leader starts. The record grows by 22 bytes for each host. Only a view with an archive pays that.

## Test

`TestReplayConfirmsAnOldDiskOnlyIfItRestoresEveryHead`, `TestRecordOfARunningPartitionConfirmsOnlyAHostThatWasDown`.
