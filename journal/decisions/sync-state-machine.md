# One state machine for relays and views, and how it is tested

## Problem

A relay and an indexer both have to verify, order and repair repositories while relays, hosts and identities change under them.
The known failures of other systems in this area are interleavings: a status event that overtakes a migration, a snapshot that
arrives after newer commits, a bad event that raises the stored revision. Example-based tests find few of those.

## Design

`repoMachine` handles one repository, does no I/O, and takes the time as an argument. Three rules remove most interleavings.
They were chosen by reasoning; the alternatives were not built.

- **Only signed commits are taken from a stream.** `#account`, `#identity` and listed heads only schedule a question to the
  current host. Applying a listed status directly would save one batched request, but a listing is seconds old by the time it is
  used, and would need an order against every other source of status.
- **One request per repository is in flight, and it has a generation.** The host's answers are then observed in the order in which
  it gave them, and an epoch change makes the old host's answer obsolete without waiting for it.
- **A repository's inputs are delivered in order of arrival.** Verification is parallel, but the reorder buffer sees only real
  reordering. A second copy of a commit waits unverified behind the first, and is verified only if the repository still needs it.
  That is the whole mechanism by which a corrupt copy cannot suppress a valid one.

The sinks store opaque checkpoint keys, so cursors, repair markers, account counts and evidence are written once for both roles.
Heads that are not in use are in a fixed, pointer-free, four-way cache (about 160 bytes each), and otherwise only in the sink. All
30 million in memory would take about 5 GB.

## Simulation

`TestSimulatedFaultSchedules` runs the machine for 140 simulated seconds against a model of hosts, keys and histories that shares
none of its logic. It injects 19 kinds of fault, checks every transition against the promises, and checks convergence at the end.
A quarter of the schedules have no faults, and then nothing may be fetched. A schedule takes about 1 ms, and CI runs 5,000.

The first 30,000 schedules found no bug in the machine, which was suspicious, so I planted 14 bugs, one at a time:

| Planted bug | First failing seed |
|---|---|
| A reused key is trusted | 88 |
| The signed `prev` is ignored | 2 |
| The previous root is ignored | 13 |
| A commit is applied while a snapshot is being prepared | 91 |
| The account is not withheld in a new epoch | 6 |
| Held commits survive an epoch change | 217 |
| The former host's answer survives an epoch change | 27 |
| A first commit need not start from the empty tree | 31 |
| A stale export is accepted | 450 |
| A repair is given up | 10 |
| Orphans are never dropped from the reorder buffer | 20 |
| A commit is fetched without waiting for the stream | 15 |
| A lower revision is dropped while the account is withheld | not found in 5,000 |
| An answer older than a matching listing is applied | not found in 5,000 |

The first survivor only delays the account until its next retry, and the model has no latency bound. The second needs the status to
change twice within one request, with both hints withheld.

"Fetched without waiting" also survived at first, because schedules without faults never asked the host anything. Adding a reader who
waits for a revision killed it, and failed on the real code too: a matching listing that arrived during a reader's check marked the
repository as damaged, and the next commit in flight was fetched from the host. Reading that trace also showed that a reader's check
turned a gap that was younger than the reorder timeout into damage.

## What only the engine's tests and the workloads found

| Bug | Found by |
|---|---|
| A standard host's `getBlocks` archive has no root, so its heads were never read. They now come from a record proof. | A mock that answers as the reference PDS's source does |
| A repair that was dropped from memory lost its marker in the next flush | A test with room for 8 repairs |
| `Ready` passed while the last changes were not stored | A backfill test, under the race detector |
| Requests held one sink resource while they waited for another, and deadlocked with 40 hosts. The sink now never makes a snapshot wait for earlier ones. | The peak workload |
| Every restart took 3.1-3.3 s to become ready, because the audit sat out its whole grace period | The crash workload |

All five are in the code around the machine, which the simulation replaces with its own. That is its main limit.
