# Checking histories

## Problem

A checker that shares code with the system shares its bugs, and one that cannot fail proves nothing.

## Design

`mumble check` imports indigo and the history format, and an import test keeps it so. It rebuilds each sampled repository
from what clients sent. A receipt carries the signed MST root, so the model is itself checked at every revision: the
root that indigo computes from the writes must equal the signed one. A response is then compared with the model at the
revision that it reports, which needs no search over orders. Porcupine is used only where there is no revision, in
`test/replication`.

A write with an unknown outcome makes its path ambiguous from the last revision acknowledged before it was sent, and
ends the comparison of roots for that repository. Commits that a former host signed before the directory's
acknowledgement may be shown, so their revisions are exempt from content checks; those signed after it are forbidden.

## Planted bugs

The test records a real run, then alters the history in 21 ways, at least two for each promise. All are caught, each
with a counterexample of at most three events. Planting them in the history and not in the daemons keeps the test at
one run, but it shows only that the checker sees a symptom, not that the workloads would provoke it.

Restores, status changes and subscriptions are in [checking-procedures](../measurements/checking-procedures.md).

## Limits

- It samples by account, so it cannot check a count of likes or followers. `test/independent` does, on a small network.
- A timeline is checked for skipped posts only of authors whose revision the response reports.
- The first version reported 1,047 invalid receipts for an interrupted history, because the keys come from its end. It
  now reports the history as incomplete.
