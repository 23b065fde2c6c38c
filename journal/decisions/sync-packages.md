# Splitting the sync engine into packages

## Problem

`reposync` had 61 source files and 11,200 lines. Eleven structs embedded one `core`, which pointed back at ten of them, so any line could reach any field.
The role was inferred from a type assertion on the sink. `MaxStreamLag` and `AuditGrace` stood for twenty different durations, some multiplied by 12 or divided by 10 at their use.

That had a cost. A relay crashed under random faults because ingestion changed a state machine on one path and did not tell the repair queue: a commit that had been verified with
the previous key revealed a new epoch, and went back to verification without a flush. The entry stayed in the *previous* host's queue for commits, with a next step that has no target.
The bad signature in the log just before it was probably from the same key change; that run was not repeated. The rule is now stated in package `repotable`.

## Options

| Option | Result |
|---|---|
| A goroutine and a channel for each part | Not built. It changes every interleaving, so the existing tests would not show that behavior is the same, and it adds a wake-up for each hop. |
| One package of shared structs, with the logic in packages above it | Not built. It only moves `core`: the backlog's queues and the repair heap would still be public. |
| **Layers, with each part's state inside the part** (chosen) | See below. |

Three records are shared, because nearly every part reads them: `repotable.Entry`, `peer.Host` and `peer.Source`. What only one part reads has left them. The backlog and the repairs keep
their own record of a repository in a map, and the backlog pins the entry, so an entry knows of neither. Audit, repair and readiness publish their progress in three structs of the host.

Four calls went upward. Each is now an interface of the lower package: flushing an entry, completing a batch, capacity at the sink, and the backlog's use of the verifier. The cycle between
audit and repair disappeared once "lost or late" was separate from the audit.

That decision is `delivery.Classify(timing, observation, now)`. The engine copies what it has observed into a value, so a table of 36 cases tests its timeouts on both sides of their limits, without an engine.
`Timing` has one field for each meaning, and checks eleven inequalities. All fields are still derived from two numbers, with the former factors. The rules were not simplified.

## Method

The work was done in the one package first, where the compiler reported each access that crossed a planned boundary. A throwaway program on `go/types` then moved the files and exported exactly
the names used across packages. Its list of names that only tests use showed which tests belonged in a part. The engine's tests passed at the first run, also with `-race`.

## Cost

Before and after, alternately, on four pinned processors of a 32-core machine with a load average of 27 to 56. `BenchmarkPipeline`, 40,000 commits, CPU µs per commit:

| Variant | Before | After |
|---|---|---|
| `peak`, the old code first | 94.8, 79.9, 75.8, 93.1, 86.3, 93.3 | 94.6, 81.7, 83.9, 97.6, 92.6, 95.5 |
| `peak`, the new code first, with profiling | 109.3, 107.1, 106.3, 100.5, 107.5, 97.3 | 108.8, 108.7, 105.8, 102.2, 111.1, 97.5 |
| `backlog` | 59.2, 63.4, 54.5, 51.8, 59.7, 59.2 | 62.5, 59.1, 56.6, 60.0, 63.3, 54.3 |

The means are 4.4%, 1.0% and 2.3% higher, within a spread of 12 to 22%, so these runs cannot exclude a cost of a few percent. I suspected the new map lookups. The profiles of the second row do not support that:
maps took 2.4% of the samples before and 1.5% after, and the engine's own functions 7.4% and 6.5%. Allocations per commit were equal in the first pair.

`test/relaycost` gave no comparison at a tenth of its size on that machine. Most runs failed its check that the relay fetches nothing: 4 of 8 before, 6 of 8 after, and 2 of 2 with 68e91c97. The cause was not examined.

The code is larger: about 13,100 lines in place of 11,200. The difference is imports, constructors, interfaces and comments on exported names, and about 200 lines of fixes.

## What remains

- `Entry`, `Host` and `Source` have exported fields that several packages write. The comments name the owner, and the compiler does not check it.
- A few constants and four fields are exported only for the engine's tests.
- The backlog is the largest part, with 1,900 lines. Its three places for a frame are not behind one interface.
- To divide ingestion by slot range, give each range its own `Monitor`, `repotable.Table`, `output.Writer`, `ingest.Pipeline` and `backlog.Backlog`. `peer.Table`, the repair queues and the audit are
  per host, and would then need their own lock.
