# What a resumed recovery trusts

**Problem.** A recovery to a standard host first publishes an interim key and keeps the old host. A model-run test found five bugs in the state after that operation. In each, some code took it for more
than it is: for proof that the views had been read, for a move with a final revision, or for no change at all.

**Rule.** An interim operation only revokes. A later run trusts an earlier one for its options, for the views that it has read, and for a deactivation. It derives everything else again from the directory and from its sources:

| Question | Answer |
|---|---|
| Does a host hold the identity's key? | Not if `migration.IsInterim`. The operation says so itself, as `urn:mumble:interim:KEY` in `mumble_move`, so another device, the directory and the old host know it too. |
| Which keys can have signed the latest commit? | Those back to the last one that a host has held. |
| Which revision is kept? | That of the last operation. If an earlier one has named the same, or a lower one from the same history, the entry is `urn:mumble:rev:REV?prev=CID&epoch=TID`. |
| Is the account deactivated? | If any source of the recovered revision says so. |

| Option | Why not |
|---|---|
| Recognize an interim key by deriving it | It depends on the refused host, which only the first device knows. It works if the operation names that host, and is used there. |
| Keep the old host in every interim operation | A recovery would always be one move. But a directory or an old host of an earlier release stops writes in time only for a change of the host. |
| Let views withdraw a range whenever a later kept revision lies in it | A new host with a slow clock signs revisions in that range too, so views would meet lost ones. Only the mover knows which key has signed the copy. |
| Name the next higher revision instead of repeating one | A host can sign exactly that revision. |
| Always write the longer entry | Earlier releases would read no revision from any move. |
| Let views export an account that waits for its new host | They cannot know whether it has been deactivated or deleted there. Only [the holder of the current key](../bugs/continued-recovery-cannot-download-from-a-view.md) gets that export. |

**A wrong guess.** The report said that a view still exports the account after the interim operation, so I expected the command to recover the later posts. In my runs of the same script, views of that release and of this one answered 503.
The command therefore first only reported that view's revision. It now asks again with a token of the interim key.

**The web client** has no recovery. By reading, its move asks the directory and both hosts again before each step.
