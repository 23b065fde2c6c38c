# Two limits that stay

A review listed both as possible security bugs. Both were judged by reading the code, and nothing was built.

## A stranger's relay can delay the restore of a directory

It takes a directory with neither `--relay` nor a complete archive, and a restore or rebuild. The directory then waits for every registered copy.

The review proposed a timeout. But a stranger's silent copy looks exactly like the stopped relay that has the only copy of an acknowledged key rotation. After a timeout,
the directory would serve the replaced key, and sign a second history. That would exchange a wait for a wrong answer and a loss, which is why
`TestRebootWaitsWithoutLimitOnlyForConfiguredRelays` requires the wait. Closing registration by default would lose the same operations, because no copy would be known.

The stranger cannot prolong the wait against the operator. `/readyz` names the copies, and one restart with `--relay` ends the wait of a restore for all of them. In a rebuild,
registration is closed, so `log-copy remove` is final. After a mere reboot, the wait is 30 s.

## Blocks between two other accounts

| Limit | Why it stays |
|---|---|
| Only an account's newest 20 list blocks separate its posts from another's for third parties | All 1,000 apply between the two accounts. A third party may read each of the two posts anyway, so nothing is disclosed. With 1,000, any account could make each of its replies cost every reader 50 times the lookups. |
| A list whose owner the view has never fetched blocks nobody | The response is marked as incomplete. With 503, one dead host would fail the reads of everyone who blocks one of its lists, without an end. |
| Third parties see a like or a quote across a block | Both records are public, and the quote lacks the quoted post. The count includes them, so a list without them would disagree with it. |
