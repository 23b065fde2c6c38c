# Spare nodes

## Problem

A group that had lost a member served without redundancy until an operator ran two commands. `mumble status` passed meanwhile, and the survivors logged nothing.

## Design

A node with `--spare` asks the members for their status once a second, and so offers itself. The members need no flag that names it. Only the leader acts, by
ordinary changes of membership, so a member that is cut off can replace nobody. `replacement.Decide` derives each step from the membership.

| Option | Result |
|---|---|
| Remove the dead voter, then add the spare | Rejected. A spare that fails meanwhile leaves two voters, and a new leader cannot tell that from the operator's wish. |
| Store in the membership whom the learner replaces | Not built. Earlier releases would apply that entry differently, so it needs a format step. |
| Joint consensus | Not built, for the same reason. |
| **Add a learner, promote it, then remove the dead voter** | Chosen. A learner that was started as a spare is continued, and an even number of voters shows that only the removal is left. |
| Spares that follow the log all the time | Not built. They would shorten the copy, and cost the leader a third more traffic for as long as nothing fails. |

For one round the group has four voters, of which three must answer. That tolerates as many further failures as two of three did.

The default timeout is five minutes. A reboot is shorter, and costs less than the copy of a store. A member is dead only if it also fails to answer a new
request: one that is starting sends no Raft message, and a pause of the leader looks like everybody's silence.

## What the simulation found

- A restore forms its group from `--member`, which after a replacement names the dead member. A restored directory with `--spare` waited forever, and could have been added to
  another group. It is now refused, and the manual says which flags a restore needs.
- After the loss of every disk, a former spare did not know that it was a member. It now reads the archive's record.
- That fix stopped every replacement. The record has the index of the last change but only the voters, so the spare preferred it to a member's answer with the same index, and never saw
  that it was a learner.

## Not done

A spare serves one group. A member that answers but cannot work, as with a blocked disk, is not replaced. `mumble up` starts no spare.
