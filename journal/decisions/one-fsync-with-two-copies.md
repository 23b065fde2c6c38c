# One fsync for each commit of a single host, with two copies

**This design was [removed](#decision).** Its code is in 7ba3934d and b2bc6521.

## Problem

A sole voter synced its log, and then a mark with the log's length, so that [damage to the last commit](../bugs/damaged-last-commit.md) could not pass for an
interrupted write. The two fsyncs follow each other, so both are in the time of every write, and of its frame. On an ext4 without a journal each is three
waits for the disk: the data, the inode and the flush. A profile of small hosts gave them and their writes 145 of 765 µs per commit.

## Options

A loop in C, 300 commits of 4 KB for each row, interleaved, on a VM whose disk other work kept busy:

| Durable write | CPU, µs | Time, µs | Waits | Damage to the last commit before a power loss |
|---|---|---|---|---|
| The log, then the mark | 218 | 2,567 | 6 | Reported |
| The log alone | 139 | 1,465 | 3 | **Lost silently** |
| **The log, and a copy in the same file** | 147 | 1,496 | 3 | Repaired |
| The same with `O_DIRECT` | 122 | 1,475 | 4 | Repaired |
| The log alone with `O_DIRECT` | 93 | 1,456 | 3 | Lost silently |

A mark under the log's own fsync cannot work: it may be durable without the commit. A whole copy can, because it makes the question unnecessary.
A copy in another file needs that file's fsync too, unless one relies on how one file system flushes.

[The earlier entry](host-write-path.md) rejected a copy in the same file, because both would share a truncation. That holds only for a copy *behind* the commit.

## Design

After eight commits, a segment gets a reserved record with two slots of 32 KiB. The next commit still syncs the mark, which then covers a record behind the slots.
Each later commit that fits is also written to a slot, in turns. The mark is written at once and synced within half a second, as in a group.
At first its write was deferred too, and the figures are from that version; the write costs about 7 µs per batch. An independent, model-run test showed that damage to both copies
after a mere SIGKILL then went unreported.

| Fault after the acknowledgement, with a power loss | Mark and two fsyncs | Two copies |
|---|---|---|
| A bit or a sector of the last commit | Reported; needs an operator | Repaired |
| A truncation or zeros that begin in the last two commits | Reported | Repaired |
| The same from any earlier byte, or the whole file | Reported | Reported: by a slot's offset, or by the mark if the slots are gone too |
| Damage to the last commit, while the next was being written | Reported | Repaired from the other slot |
| Two separate faults: the commit, and its mark or its slot | Silent | Silent |
| The disk drops the synced writes of the log's file, and keeps the mark's | Reported | **Silent** for the last half second. With the mark's dropped too, both are silent. |

The last row is a disk that does not honor fsync, which the promises exclude. `tailcopy_test.go` checks the first four with seeded damage, and a power loss before every fsync.

## Result

Eight hosts, 1,250 commits/s, three relays and a view. Both versions ran at the same time on the same eight cores, beside other work on the disk:

| | Host, µs per commit | Context switches per commit | Write p50, p99, ms | Freshness p50, p99, ms |
|---|---|---|---|---|
| Two fsyncs | 706 | 10.2 | 9.5, 39 | 20.1, 63 |
| Two copies | 682 | 8.4 | 5.8, 30 | 16.4, 53 |

I had expected 6% of the CPU time, and it is 3.5%: a shorter commit collects a smaller batch, so there are more of them. The gain is in time.

## Decision

The last row of the table is damage that 68e91c97 reports and this design does not, and detection must not get weaker. One fsync cannot close it: only a second file that is durable *before the
acknowledgement* can show that the first has lost a whole write. So e927d346 returns to the log and then the mark, and gives up the gains above. No release had the format.
`TestLossOfTheLastSyncedWriteToTheLogIsReported` fails with two copies and passes with the mark.
