# Suspected bugs of query nodes, clients and tools

A model-run reading of the code and of this journal listed these.

| Suspect | Outcome | Evidence |
|---|---|---|
| The web and Go clients keep the older of two position tokens | True; fixed | [late-response-lowers-position.md](../bugs/late-response-lowers-position.md) |
| After `NotYet`, the web client reads without the minimum revision | Intended | It then says that the view lacks the write; in `test/browser`, "a like stays while the view lags, and is not made twice". |
| The browser's verification skips the operation log | True; fixed | [web-verification-trusts-directory.md](../bugs/web-verification-trusts-directory.md) |
| The web client's reactivation gives up lost commits | True; fixed | [web-reactivation-gives-up-commits.md](../bugs/web-reactivation-gives-up-commits.md) |
| Empty `getBookmarks` and `getMutes` ignore the minimum revision | True, also of `getListMutes`; fixed | [pages-of-private-lists.md](../bugs/pages-of-private-lists.md) |
| A page of bookmarks above 4 MiB mixes revisions | True; fixed | The same |
| A host accepts posts above 64 KiB | True; fixed | [large-post-is-accepted-but-not-shown.md](../bugs/large-post-is-accepted-but-not-shown.md) |
| A proxied read gets 401 during `rotate-key` | True; fixed | [proxied-read-fails-in-key-rotation.md](../bugs/proxied-read-fails-in-key-rotation.md) |
| Views flap between stale and ready without relays | True; fixed | [staleness-flaps-without-relays.md](../bugs/staleness-flaps-without-relays.md) |
| Counts move part by part in a large change | True; **open** | [counts-differ-from-lists.md](../bugs/counts-differ-from-lists.md) |
| Counters that reach zero are stored for good | True by reading; a limit | It costs disk and changes no answer. Dropping them made Pebble panic ([view-storage-layout.md](../decisions/view-storage-layout.md)). No other fix was tried. |
| A token without `lxm` authorizes every read of a view | True and documented; no escalation | A host issues one for at most a minute, and only to a session that may call every method there (`TestScopesRestrictTheSession`). |
| Views choose different duplicate list items | Refuted | The smallest path is listed, in all six orders of three, live or in a backfill: `TestListedDuplicateIsIndependentOfTheOrderOfArrival`. |
| `--from-backup` fails on the handle after it has changed the directory | True; not changed | Shown with a `--handle` that the new host refuses. The error says to choose another, and that run completed the move with nothing lost. The account is hidden in between. A former host's `--handle-domain` leads to the same refusal, by reading. |
| A deleted account's handle resolves | Fixed earlier | [handle-of-a-deleted-account.md](../bugs/handle-of-a-deleted-account.md) |
| `trace` calls a taken-down post up to date | Fixed earlier | [trace-calls-hidden-post-up-to-date.md](../bugs/trace-calls-hidden-post-up-to-date.md) |
| One sampled like dominates `trending` | Fixed earlier | [trending-with-one-like.md](../bugs/trending-with-one-like.md) |
| `subscribeChanges` is wrong under record takedowns | Not shown | `TestSnapshotOmitsARecordThatIsTakenDown` covers a live and a new subscriber. On real processes, neither got a record of a taken-down account, and both got all after its reinstatement. |
| Fill responses and stalled subscribers are outside the memory budget | True for fills; fixed | [fill-responses-outside-budget.md](../bugs/fill-responses-outside-budget.md). The [limit](../../docs/streams.md#limits) of 64 stalled subscribers added 215 MiB to a real view. |
