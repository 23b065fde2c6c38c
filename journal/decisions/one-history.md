# One history: what a start without a proof does

## Problem

Nine reproductions had one shape: an old disk, or another history, passed for the current one. A review traced them to a third outcome between resuming and
restoring, in which an unproven disk simply continued. Each fix before had added one more piece of evidence, and each piece could go stale.

The rule now is that **a start without a witness, or a majority that kept running, assumes a loss.** It fences the log, takes a new term range, skips the reserved sequence numbers,
marks each account's next commit, and makes views compare all heads. Evidence only decides how long it waits. The options below were judged by reasoning and tests; none was timed.

## The fence

| Option | Result |
|---|---|
| A restore at every such start | Rejected. It revokes every refresh token at each power loss. |
| The restore's empty segment, and a new timeline in the record | Rejected. That needs one writer, but three members start at once. A member of the last release that finds the empty segment never uploads again. |
| **A segment whose only entry repeats the last one's ID** | Chosen. Every release skips it, and any number of members can write one. The term range gives the new history its identity. |

It relies on one upload in flight for each writer. At first I overlooked the final upload of a replaced process, which looks for the end of the log again, and continued behind the fence.

## The mark of a clean shutdown

| Option | Result |
|---|---|
| A restart waits until it has removed the mark | Rejected. A restart during an outage of the archive would stop reads. |
| Delete the mark | Rejected. After a planned reboot, two members of three would wait for the third. |
| Store the restart on a majority | Wrong. The copy and the one member that missed it are a majority too. |
| **Remove it, or store the restart on peers that meet every majority, and never let it exclude a rollback of all disks** | Chosen. |

My first version passed its own reasoning and failed the reproduction: the next attempt of the same start derived the refuted proof again.

## A disk from before the registration

I looked for a way to accept the old copies and refuse only the continued ones. Comparing indexes fails if the continued log is shorter. Comparing terms fails because both runs take the next one.
The earlier release writes nothing else that differs. So both are refused, with advice that keeps the disk.

## A former directory

| Option | Result |
|---|---|
| Barriers need a lease from the archive | Rejected. An outage of the archive would stop every view. |
| Members poll their public URL, and hold a lease from that | Wrong. The successor cannot know when the URL was switched, so it cannot wait that lease out. |
| Clients return to the public URL | Not enough. Their open connections still lead to the former machine. |
| **Without a lease, each read asks the public URL first** | Chosen. It fails if that is down too, because a former group that is cut off sees the same. |

## A view

A partition does not hold its changes until they are recorded, so its record bounds nothing that it served later. I first required a relay's replay even beside a digest or a recorded shutdown.
That broke `TestRebootKeepsServingTheAccountsOfAHostThatIsDown`, in which no relay runs, and whose inputs equal those of a copy from before a restart in an outage.
Only stopping ingestion during an outage would tell them apart. So two cases remain, and both need an old disk from after the record's last write, and a host that is down:

- The record has a shutdown or a digest, the view went on during an outage, and no relay responds at the boot.
- The view had fetched a commit from the host, which no relay has.

## A lost majority without an archive

I built the discarding of a deposed leader's tail again, limited to a process that has led and not restarted, since that knows what it has acknowledged. It passed the known issue's test, and failed
`TestSurvivorKeepsAnEntryThatTheLostMajorityMayHaveCommitted`: a successor can commit such an entry, and acknowledge it to a retry. That is [why it was reverted before](../bugs/survivor-tail-reuses-sequence-numbers.md).
For relays and indexers, whose state can be recomputed, discarding would be right. But it needs Raft to be suspended, which their write buffers do not support. The bug stays a known issue.
