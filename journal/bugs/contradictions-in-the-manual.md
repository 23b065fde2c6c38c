# The manual contradicted itself and the requirements

## Found by

A model's comparison of the manual at e71e2c6 with itself and with the project's requirements.

## Cause

Pages were written with their features, and several bugs had been recorded as exclusions instead of being fixed.

## Fix

Where a requirement or a promise is the stronger statement, it stays, and the system must meet it. Otherwise the wrong sentence is
corrected. The outcomes come from reading the code, the tests and this journal; nothing was measured for them.

| Contradiction | Outcome |
|---|---|
| Reads stay fast in a purge; a purge slows them | **Not met.** The requirement stays. |
| Superseded commits never appear; `--standard-directory` accepts them for a time | A limit. Such a directory offers nothing stronger within its rate limit, and the flag is off by default. |
| A minimum revision is met or gives `NotYet`; it can give 503 | A limit, now stated with the promises: a refusal that the client can repeat, never an older state. |
| A lagging view reports its revision; a withheld repository has none | Fixed: [`lastRev`](unknown-accounts-counted-as-absent.md). |
| No gaps; an export skips revisions, and Jetstream omits commits | The export is a limit. [Jetstream is fixed](jetstream-gaps.md), except after the loss of all of a partition's disks. |
| A repair is atomic; a large one changes counts part by part | The account is hidden meanwhile. **Not met** for counts. The promise stays. |
| A revision never decreases; it can after an old disk | [Fixed](unconfirmed-account-is-served.md). The exclusion is removed. |
| A count is the length of its list; counts include redacted accounts and old refused replies | **Not met** for those. The promise stays. |
| Only damaged repositories are fetched; a backlog above its limit is too | **Not met.** The promise stays. |
| Upgrade in any order; relays first | Corrected: relays first. |
| An unreachable host does not delay readiness; it does | Corrected: the wait is bounded. |
| A timeout of 0 does not wait; a position waits 500 ms | Corrected: the first holds for revisions. |
| A purge delays others by up to 6 s; longer delays were measured | The README's figure is one run's, and no bound. |
| Writes since a backup are lost; relays restore them | Corrected: lost unless another service holds them. |
| A retried write happens once; read before repeating | [Fixed](delayed-duplicate-undoes-later-write.md) for writes of records. A host recognizes a retry by its keys and request ID, which Mumble's clients send. |
| A search includes every match; it is bounded | Corrected: every match of the indexed words, across its pages. |
| A container needs a mount for its witness; the example has none | The example has it. It was not run. |
| Query nodes hold only a cache; they store labels | Corrected. |
| A taken-down account can only export or move; it can report | The manual was right, and the comment of `client.Login` wrong. |

The other exclusions that were narrower than the requirements:

| Exclusion | Outcome |
|---|---|
| An account that its host lost stays visible | [Fixed](lost-account-stays-visible.md), and removed. |
| A host that goes back is followed only after a write | [Fixed](views-disagree-after-host-rollback.md) for Mumble hosts. For others, following it would lower a revision. |
| A minimum revision of a lost write is compared by number | [Fixed in part](minimum-revision-of-a-lost-write.md). The rest is a known issue, and no longer an exclusion. |
| A damaged last commit is discarded | [Fixed](damaged-last-commit.md), but for a known issue. |
| A restore loses private state, blobs, and inactive accounts that moved in | Fixed for [those accounts](restore-loses-inactive-moved-account.md) and [preferences up to 32 KiB](restore-loses-private-state.md). Blobs are a known issue. |
| Only 100 list blocks apply | [Fixed](blocks-and-redaction-in-lists.md). |
| A new host with a slow clock signs a lower revision | [Narrowed](imported-revision-is-lowered.md). What remains gives `NotYet`, and no wrong answer. |
| Reads fail at peak load without spare processors | **Not met.** |
| A host can sign anything or withhold a write; a directory can hide an operation from everyone; views without a shared relay are not compared | Limits: no other party has the information. |
| A standard host signs no chain, and its proxy removes `Mumble-*` headers | Limits of that software. |
| `--recovery-timeout`, `--trust-disk`, `--from-backup` or a lost majority can lose writes; a restore loses a directory operation that no node has; a partition without disks loses its takedowns | Limits: there is no copy, or the operator or owner asked for it. |
| With `--local-witnesses`, changes wait for every member, and a removed one passes barriers | The wait is the price of a right answer. The second is [fixed](removed-member-stays-ready.md) unless the member stays cut off. |
| Unreferenced blobs do not move; `account migrate` takes no `did:web` | Limits: such blobs are in no repository, and only the owner can edit that document. |
| Invalid and taken-down records are not rendered | Limits: they stay listed, so the repository matches. |
| One stream does not carry the peak across 140 ms | A limit of default TCP buffers. The manual advises a nearby relay or mirror. |
| Only the first release ran on 1,000 machines | Still unverified, and stated so. |

## Cost

One statement is withdrawn: a [replaced rotation key](replaced-key-cannot-undo.md) cannot undo its replacement.

## Tests

`test/docs` checks the links and the cited tests. No test compares sentences.
