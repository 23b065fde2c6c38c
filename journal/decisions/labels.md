# Labels and feed generators

## Where labels are stored

Labels come from outside the repositories, each request selects its own labelers, and a view without any must pay nothing.

| Option | Verdict |
|---|---|
| In the partition of the subject | Not built. It gives one subscription per partition, and position tokens would cover labels. But it needs a Raft command behind the upgrade gate, a new kind of change in the feed, a larger cached post for every view, and a handover in splits. A flooding labeler would also share the log with commits. |
| In each query node's memory | Not built. Ten million labels are about 3 GB as signed, and each restart would replay the whole stream. |
| On each query node's disk, with a Bloom filter in memory | Chosen. One store, cache and goroutine per labeler, so a full or stalled one affects no other. |

The price: a labeler has one subscriber per query node, each node verifies every signature, and two nodes can briefly disagree.
A node stores about 15,000 labels/s, so a new one needs some 11 minutes for ten million (extrapolated).

An assembly holds the cache's read lock, so it must not read Pebble. A subject that passes the filter and is not cached is a miss, as
in the cache, and the assembly is repeated. The request keeps what it has loaded, so an eviction cannot make it loop.

Self-labels are part of the pre-rendered fragments. Rendering them apart would have cost every post another offset, so the labelers'
labels are spliced into that array, only for a subject that has some. Without labelers a read makes a few nil comparisons per post.

A label with a `cid` applies to every version, as in the reference AppView. Otherwise an edit would end a takedown.

## Silence is not "no labels"

The first version had three faults of that kind, which an independent review found:

- A node with an empty disk was ready as soon as its first connection failed, and showed what its siblings hid. It now waits for its
  default labelers without a limit. That contradicts "an unreachable labeler delays nothing", and only a new node pays it.
- One second of silence ended the first backfill for good, and a pause of the process counted. It is now 5 s of active time. This
  remains a guess, because the protocol has no head marker.
- `OutdatedCursor` was only logged. It now marks the labeler as incomplete. Repair through `queryLabels` was not built, because that
  method need not return negations.

Reaching the size limit first cleared the flag "has caught up". With the new readiness rule, a flooding labeler would then have made every
node unready, so these are separate states.

## Generators

Search's hook for I/O between assemblies holds a permit for fills, of which a small node has 8. A slow generator would have taken them all,
so its call holds no shared permit, and draws on a budget per generator.

The reference AppView passes on any token, also one whose audience is the view. A generator could then read there as the viewer, so
only a token for that generator is passed on. The host does not cache the generator's DID: a stale audience would give 401, and the
lookup is one cached read at the view.

## Cost

`GOMAXPROCS=4 go test ./internal/view/query -run '^$' -bench LabelersAndGenerators -benchtime 300ms -count 3`, on an AMD EPYC at a load
average of 25, without the client's connection, from a warm cache. The range of three runs:

| `getAuthorFeed` | 1 post | 30 posts | 100 posts |
|---|---|---|---|
| No labeler accepted | 4.7-8.4 µs | 12-50 µs | 23-31 µs |
| One with 200,000 labels, none of them here | 5.9-11 µs | 33-74 µs | 39-46 µs |
| Every post labeled | 6.2-18 µs | 34-77 µs | 108-128 µs |

The column for 30 posts shows the noise. The other methods are in docs/performance.md. Reads of labels that are not cached were not timed.
