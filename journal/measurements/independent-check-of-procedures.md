# An independent check of procedures

## Problem

The release lost data where procedures meet: restore, migration, status changes, cold starts and foreign content. Each known case was
fixed and had a test, written with the fix. This check was written apart from them, from the documents, to find further cases of each kind.
[The earlier check](independent-check.md) covers random faults.

## Method

Real processes ran on loopback, and throwaway clients used only public interfaces. The machine was busy, so nothing here is a timing.

- **Under load.** Eight clients each own an account and a model of it. They write with chosen record keys and retry, deactivate, rotate keys,
  change handles and passwords, delete the account and sign up again, about 50 requests a second in all. Before each step a client compares its host with
  the model, and after half of its writes a view at that minimum revision. Another reader checks that revisions never decrease and that no deleted account returns. A
  `subscribeChanges` consumer reconnects at random, and each of its copies is compared with the model at its revision. A variant uses commits of 200 records.
- **Paired procedures.** One account for each history, and a second procedure placed inside or before the first. Reading the code for "what does this step
  assume that an earlier one left?" chose the pairs.

A reboot is a kill with the disk witnesses invalidated. Before most restores of a host, the clients paused until the relays had its last event, since nothing more is promised.

## Promises

| Promise | Tried | Result |
|---|---|---|
| A restored host or group recovers what its relays have | Twice, interrupted 8 times, with writes in flight, with one of two relays down, behind or empty, from copied disks, after a start with an empty disk, with `--recovery-timeout` | Held |
| Statuses, keys, passwords and sign-ups survive a restore | 14 account histories; the relay healthy, emptied earlier, banning the host, past retention | Faults 1 to 4, and 13 |
| A restored directory catches up, and the network resumes | One member and three, under sign-ups and rotations; with the host restored too; all relays empty; an interrupted rebuild; after a start with an empty disk | Held |
| Everything resumes after a reboot of everything | Single and replicated, also with both restores | Held; fault 5 in the launcher |
| A migration keeps every acknowledged write, and an abort is final | 266 attempted moves among three hosts, with a writer at each; the command, a host or the directory killed; half of the interrupted ones aborted; 121 of them beside repeated activations | Held for 5,904 writes; faults 6, 7 and 14 with a restore |
| A response at revision R has the content and status of R | Every run under load, also with paused nodes, a ban, and the relays or the directory down | Held |
| An unconfirmed account is unavailable, and neither absent nor old | 15 reads and a subscription, for 5 states of the disk and the relay; 8 kinds of failed answer from a standard host | Faults 8 to 10 |
| Odd content stops no repository | 50 odd records and paths, through stream, backfill, subscription, import, backup, migration and deletion | Held; `mumble audit` misreports two malformed posts that views omit |
| A retried write happens once, and a swap has one winner | 1,262 successful swaps, and duplicate creates and deletes, through 8 kills of the leader | Held; the promise was narrowed, as a repeated mixed `applyWrites` is refused |
| A lesser credential has only its documented rights | Refresh, app password, service and taken-down tokens on 19 methods; 6 OAuth scopes on 13 | Held |
| The release's data and answers survive an upgrade | About 90 reads before and after, old cursors, an unfinished move, an old backup, the old command | Only intended differences; fault 11 |
| A deleted account's text leaves the files in the stated time | A search of every file, idle and under writes, with 20 s of retention | Gone within 80 s |
| What a view has taken down leaves its reads and streams | Through reactivation, rotation, restore and reboot | Fault 12 |

## Faults

| # | Input | Got | Outcome |
|---|---|---|---|
| 1 | A relay is emptied and catches up. Later the host is restored. | Deleted accounts and old passwords were back, and new accounts gone: the relay had only the seals that it saw issued. A relay that had banned the host counted as complete, too. | Fixed |
| 2 | An account moves, and is deleted at its former host, which is then restored | It was served again. Relays dropped a former host's seals. | Fixed |
| 3 | A post directly after a rotation and a reactivation; a restore | The relay had taken the post in a snapshot, so neither it nor later commits came back. | [Fixed](../decisions/host-restore.md#commits-after-a-key-rotation), as is [a write directly before a rotation](../decisions/host-restore.md#gaps-in-a-relays-stream) |
| 4 | A sign-out; a restore | The session was valid again. | Fixed |
| 5 | `mumble up` with fewer relays after a reboot | The directory waited for the missing one for ever. | Fixed |
| 6 | The new host is restored during a move, and the command is run again | **Success, with an empty repository.** The placeholder's revision met `minRev`. | Fixed |
| 7 | The same, before any relay has the account's seal | No command could complete, abort or recover the move. | Fixed |
| 8 | A view's disk is old, the host is down, and a relay confirms it | An account deleted since was served. | Fixed |
| 9 | A view's disk is old, and it has no source | Reads gave 503, but `subscribeChanges` sent a deleted post. | Fixed |
| 10 | A standard host deletes an account, and the event is lost | It was served for good. Sweeps compared only the accounts that were listed. | Fixed, also for a `did:web` whose document is gone |
| 11 | An account deleted before the upgrade | Its text was in the view's store 100 s after it. | Fixed |
| 12 | A record that a view has taken down | A `subscribeChanges` snapshot had its text. | Fixed |
| 13 | `activateAccount` of a restored sign-up whose commits have expired | An empty repository became active. | Fixed |
| 14 | A move away from a host that lost commits in a restore | It succeeded without a warning, and views showed a deleted post again. | Fixed |

## What found them

The runs under load found nothing, in over 80 procedures. Every fault needed two procedures, or one procedure and a second interface, and no concurrency
except for 3. The migration model had no restore among its events, and the restore tests had a relay that had always been there.

My wrong guesses: a deadlock of host, relay and directory at a cold start; a service token without `lxm` starting a move; merged deletes reporting two winners;
a view with an old disk trusting a relay that had been emptied or was past retention. All of these held.

[procedures_test.go](../../test/independent/procedures_test.go) keeps the reboot under load and fault 1. The fixes have their own tests.

## Not covered, and left as it is

Real power loss, network partitions, local witnesses, the passing of 72 hours, the reference implementations as peers, and more than about 5,000 records in one account.
A service token outlives the revocation of the session that obtained it, as the protocol intends.

Three smaller findings were fixed after the last round, with unit tests only: a `listRepos` response of `{}` counted as an empty host, an OAuth session without
any scope could make an empty commit, and `mumble audit` misreported two malformed posts.

The first of those had siblings. A response of `{}` also meant "nothing changed" from `listChangedRepos` and the directory's updates, "no seals" and
"cursor 0" to a restored host, "inactive" from `getRepoStatus`, "no later commit" from `getLatestCommit` during a move, and "no blobs" or
"no preferences" to a backup. Callers now name the fields that a response must have (`xrpc.RequireFields`).
