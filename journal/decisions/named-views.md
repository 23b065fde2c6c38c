# Importing from a named view

## Problem

A repository outlived its host only in the views that already had it. A new view, or one with an old disk, gave 503 for its account until an operator declared the host gone, and then lacked it or served an old copy.

## Design

A view already serves `getHeads` and `getRepo` as a host does. So the importer only chooses: it scans the directory for the accounts of the hosts that fail, asks every named view for
their heads, and points each account's repair at the view with the highest revision. The download, the signature, the identity barrier and the diff are those of any repair.

| Option | Why not |
|---|---|
| Copy a partition, as a split does | That verifies nothing, and needs the other view's secret. |
| A view lists its accounts | A new endpoint, and the directory already says which accounts a dead host had. It would add the unknown `did:web` accounts, which this design misses. |
| Import every account first | A Mumble host sends 64 repositories in one request, and is the authority. A view sends one, and rebuilds its tree for each. |
| Ask any view that answers | An old revision is validly signed, so a stranger could bring deleted posts back. |

## What had to differ from a host

- A view's `notFound` and `desynchronized` say nothing about the account. They fail the step, and the repair returns to the host after 12 answers.
- A named view that has just rebooted is ready before it has confirmed a dead host's accounts (simulation seeds 5200 and 5339). Those are requested again, 10 times with a doubling delay.
  The list is in memory: after a restart, only a host with no imported account is requested again.
- An import can end a repair whose listing the host's audit cursor has passed. The account would then stay at the view's revision until its next commit, so an import resets that cursor.
  The complete listing also corrects a takedown that was only the other operator's.
- An old disk's account that no named view confirms stays unconfirmed by itself, and its host's other accounts are served.

## Rounds

The design above was one pass with retries for one kind of failure. Independent tests found five ways to lose an account from it, and each had the same form: an event was missed, and nothing remembered the work.

| Option | Why not |
|---|---|
| Retry more kinds of failure | The list is in memory, and a host that dies after its listing never enters it. |
| Store the list | It repeats what the sink knows: an account is in the directory, and is not stored or is unconfirmed. |
| Compare every account of a failing host in each round | A brief failure of a large host would cost the named view millions of heads, and would import the other operator's takedowns. |
| **Derive the unconfirmed accounts in each round** (chosen) | It scans the directory, for at most a twentieth of the time. |

Rounds follow after 1 s, doubling to 16 s, and after 5 minutes once nothing is left. A repair returns from a view at its first failure, and goes to the next view with the same revision.
A lower revision is never taken because the highest is refused: it would bring deleted posts back. If a view was silent during a host's first import, all accounts are compared until it has answered.

## Tests

`TestNewViewImportsTheHighestRevisionsOfADeadHostAndComparesThemOnItsReturn`, `TestNamedViewConfirmsAnOldDisk`, `TestAlteredExportOfANamedViewIsNotImported`.
For an owner: `TestMigrationFromViewsTakesTheHighestRevisionAndResumes`, `TestMigrationFromAnExportFile`.
