# Indexes change online

## Problem

A partition stored one hash of all index definitions. Any difference deleted every index, reset the feed, and answered 503 until all were
rebuilt. A member with another hash marked its entries invalid, and a query node with another hash was refused. The release that adds
threadgates and lists changes that hash, so a replicated partition could not have been upgraded one member at a time. The hash also
omitted an app's lexicons, although they decide which records are extracted: after an edit, a test counted 3 entries where 1 was valid.

## Options

| Design | Verdict |
|---|---|
| A replicated catalog, with build steps as Raft commands | The first idea. A member that lacks an app's code cannot apply the steps, so it needs local state anyway. A member of the previous release could not apply them either, so new indexes would exist only after the last member's upgrade, and new query nodes could not start before that. |
| Build a standby partition and move to it | Exists already. Needs twice the machines, and resets every cache. |
| A catalog for each member, built between commands | Chosen |

It works because the number of feed events does not depend on the indexes: one event is one change of an account. So offsets stay equal on
all members, and no command changed. Only the entries inside an event differ.

## What had to be solved

- **Numbering.** Keys hold a one-byte index number, which was the position in the flags. It is now a slot of the catalog. Callers send
  a hash of each definition; the member translates queries, and the caller translates the feed, so serving a feed still encodes nothing.
- **Commits during a build.** A building index has a cursor in the table of records, and commands maintain it only below the cursor. That
  composes with the per-account cursor of a reactivation, and needs no state in an account.
- **Coherence.** A query node reads the feed from one member and fills from any. If the feed's member lacks an index, a cached list would never
  change. So each index records the offset from which its member's feed is complete, the client prefers a member that has everything, refuses
  fills of what its feed lacks, and resets the cache if the feed loses an index.
- **That offset is not the applied one.** After a crash the event log is ahead of the store and is not rewritten, and after a snapshot from
  another member it has events under two catalogs. Both were found by reading, and both raise the offset to the end of the log.
- **Old data.** It has no definitions, but its first 12 indexes are known. The number of app indexes comes from the accounts' count arrays.
  Treating all 128 slots as dropped would have been simpler, but new indexes would then have had numbers above 127, and an account's row would
  have outgrown its cache slot.

One bug reached the tests: the read of a post's four counts assumed that slots ascend like index numbers.

## Costs

- Removing an index scans all lists, because the key's hash precedes the index number. It runs after builds, in steps of about 1 ms.
- Every member extracts for itself, as it already did for commits.
- A query node of the previous release reads only members of that release. Serving it would have left its cached media feeds stale, because that
  index changed. Hence the order of an upgrade: one member of each partition, the query nodes, the rest.
- `/readyz` waits for all builds although reads are served, because a rolling deployment needs that signal.

## Adding an app at peak load

One run at ac48b23 on 17 machines in one site: the population of `peak.yaml`, spread evenly over four hosts, with 8,100 commits/s and 20,800 reads/s. The view had two partitions of
three members with 6 cores each, and four query nodes with 8. Each node in turn got SIGTERM and restarted with `--app trending`, once the previous one was ready.
Four of the six indexers were leaders when they stopped.

| Figure | Value |
|---|---|
| Until an indexer was ready again; a query node; the whole deployment | 24-38 s; 2-4 s; 205 s |
| Failed reads, writes and probes; wrong answers | 0; 0 |
| Worst p99 of one generator in 10 s: write; read; freshness | 42 ms; 276 ms; 356 ms |

The figures are from the three generators' progress lines, because the run was ended 20 s after the deployment, before its convergence check. A generator repeats a failed read on
another query node, as the supplied proxy configuration does. Nothing read the new feed.
