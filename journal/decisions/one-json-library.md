# One JSON library

Three files used `go-json-experiment` (last in dcc4bc4), and all others `encoding/json`. Moving everything to the former would change how every endpoint treats
names in another case, invalid UTF-8 and nil slices, and its API is not stable. It was removed.

| Use | Replacement | Cost |
|---|---|---|
| Parsing a did:plc operation strictly | `encoding/json`, and a check that the text's DAG-CBOR form has the operation's CID | With the next row: the directory took 8,700 submissions/s instead of 9,600 |
| Lines of the directory's export | `encoding/json` | A mirror caught up at 46,800 and 70,200 operations/s instead of 60,100 and 77,700 |
| Pages of the head audit | `xrpc.DecodeResponse` | Not measured again. The library had gained 2.2% of a relay's CPU time ([relay-cost-per-commit.md](relay-cost-per-commit.md)) |

The figures are from one run of `BenchmarkMirror` for each version, on 8 virtual processors. Identity operations are rare beside commits, so only a new node's first copy is slower.

The check is stricter than the library was: it also refuses an operation without `prev`, or with a null field of another type. Such a text has another CID in any
implementation that hashes what it received. The directory stores operations encoded again, so none that it holds is affected.
