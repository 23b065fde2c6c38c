# Finding four mechanisms from the architecture page alone

The reader was a model that had not seen the code. It had `docs/architecture.md` at fc1ac0ff, wrote down its answers, and then
compared them with the source. So the grades are model-labelled.

## Questions

| Where is | Answer from the page | Grade |
|---|---|---|
| A frame verified? | `verify.CheckFrame` and `SignatureBatch.Verify`; the key in `Pipeline.deliverCommit` | Right |
| A gap detected? | `Machine.ObserveCommit` with `canApply`; a lost final commit in `auditor.comparePage` and `delivery.Classify` | Right |
| A read made consistent? | `Cache.Read`, which keeps one pinned snapshot | Right function, incomplete rule: a read can start again with a new pin, which the page denied |
| An old disk kept from answering? | `startup.Decide`, `rollback.Assess` and the package `witness` | Right, but a guess from the table of invariants. The section named no code, and omitted a node without an archive. |

## Sentences that the reader could not follow

| Text | Fix |
|---|---|
| "view", used in the table of roles before any definition | Defined below that table |
| "nobody can skip or merge commits" | Says who, and what a merge is |
| "Relays and indexers do steps 2 to 4" | Step 4 is the indexer's only. Says what they share. |
| "the streams have clearly passed it" | States the condition, and links to its timeouts |
| "takes the cheapest way there" | States the order of the attempts |
| "An indexer answers from a state that precedes the pin" | Says that it keeps recent states, and where the later changes come from |
| "How far this disk had come" | Names the log position, and the function that evaluates each kind of evidence |
| "What nobody else could return" | Reworded, with an example |
| "so even a delayed request loses nothing" | Names the request |
| "Bulk and late commits" | Defines both |
| The glossary's "Generation", and one row for three terms | Reworded and split |

The Mermaid diagrams were read, not rendered. No syntax error was found.

## The README

`mumble up` with a new home directory, in a network namespace of its own, was ready after 2 s. The program was built first, instead of by `go run`.
`account create`, `post`, `timeline`, `trace` and `demo migration` worked as written: the post was in the timeline, and all three relays and both views had its revision.
The web client and the dashboard answered with status 200, and were not opened in a browser. `scripts/test` was not run.
