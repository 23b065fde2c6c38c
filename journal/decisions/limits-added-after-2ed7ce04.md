# The limits that were added after 2ed7ce04

No promise may be weaker than in that release. `docs/promises.md` takes one exception from `docs/unpreventable.md`: the cases in which a view meets a lost write's minimum revision. Each new or changed row was judged again, by reading.

| Row | Verdict |
|---|---|
| A loss in a restore, before a move to a standard host, lets a view meet the lost revision | **Removed.** It widened that exception, although it can be fixed. |
| A refused recovery to a standard host makes views report a deletion | **Removed.** It [had a fix](../bugs/recovery-names-a-host-without-the-account.md). |
| A web cache keeps a former host writing | **Narrowed** by [a fix](../bugs/cached-document-fences-account.md). |
| After another tool's move to a standard host, a kept revision gets `NotYet` | Stays. P4 allows that refusal, and the alternative meets lost revisions. |
| A single node without an archive returns to its former machine | Stays. 2ed7ce04 did the same, and [three attempts failed](../bugs/witness-of-former-machine.md). |
| A view boots on a copy that has its archived position | Stays, and is a known issue against the unchanged P3. Refusing would hide a dead host's accounts after every reboot. |
| A restore from an old copy of the whole archive revives credentials | Stays. Nothing outside the archive records a credential. |
| A client repeats a commit after `OutcomeUnknown` | Stays. Any lost response has that effect, and the write was not acknowledged. |
| A write that was never acknowledged is visible, and then lost with the disks | Stays. P1 covers acknowledged writes, and 2ed7ce04 could lose those too. |
| The rows on cut-off former hosts, on old disks with `async`, and on wrong clocks | Narrower than at 2ed7ce04. |
