# Does a takedown outlast a move in a view? (not a bug)

**Suspected by** an independent, model-run test: a view might still answer `AccountTakedown` after the account has moved to another host.

An account was taken down by its host, and moved with `account migrate`. One run each, on separate processes of 85208ba:

| Case | `getProfile` |
|---|---|
| All nodes up | 200 within 0.1 s of the command's end |
| The account was also deactivated | `AccountDeactivated` within 0.1 s, also with the relay down during the move |
| The view was down during the move | 200 as soon as the view was ready |
| The view was down, and the new host was killed before it started | `AccountTakedown` during the outage, and 200 within 5 s of the host's return, also after another restart of the view |

In the last case the view has the last status that a host gave it, as for any reactivation that it cannot confirm. It reports no revision, and `syncState: awaitingHost`.
Clearing the status at a change of identity would show a taken-down account after a move to a host that never answers.
