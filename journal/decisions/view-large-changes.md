# Large changes to one repository

## Problem

A snapshot, a takedown or a reactivation can touch a million records. Readers must never see a repository at no
revision, and live commits of other accounts must not wait for ten seconds behind one command. All options below were
reasoned about; only the last was built.

| Option | Cost |
|---|---|
| One command | Stalls the partition for about 10 µs per record, and makes one feed event of unbounded size. |
| A generation number in every row, switched atomically | Counts are shared between sources, so they cannot have generations. Every list read would filter by its sources' generations, and a repair of one record would rewrite all. |
| Hide the account while its change is applied in parts | The account is absent for the duration, and counts on other accounts move part by part. |

## Choice

A snapshot is diffed against the stored records first, so the usual repair is small and is one command. A diff above
4,000 records is staged in full before anything is visible, so a truncated export or a dead host changes nothing. One
command then sets the new head and hides the account, and a job applies the staged rows, 1,000 per command. A live
commit that arrives meanwhile is applied directly and deletes the staged rows of its paths.

Status changes use one boundary per account: exactly the records at or above a path have entries. Deactivation moves
it up and reactivation moves it down, so either can interrupt the other at any point. A changed schema resets every
account's boundary, which makes reindexing the same job.

The model test runs with a budget of 2 to 21 records per command, so that most changes are interrupted jobs, and checks
after every feed event that a visible account equals the model.

## A member with other index definitions

The store has no WAL, so a member that restarts with new definitions first replays commands of the old ones. Refusing
them would make an upgrade impossible. It applies their records without entries, marks its entries invalid, and serves
nothing until it leads and reindexes. Job budgets count records and not entries, so its offsets stay those of its group.
