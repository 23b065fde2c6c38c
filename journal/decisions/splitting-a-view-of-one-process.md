# A view of one process becomes partitions

## Problem

Such a view could grow only by a new backfill, which takes days from rate-limited hosts, and lacks the accounts of those that are gone.

## Options

Compared by reasoning.

| Option | Result |
|---|---|
| Let `mumble indexer` open a view's data directory | An outage, a query node without its labels, and another record in the archive |
| `--import-from` the old view | Verifies every repository again, and loses takedowns and subscribers' cursors. |
| Read its own indexer over the network whenever it has a secret | No switch, but every fill pays for HTTP. |
| **With a secret it serves the indexers' protocol, and reads its successors once it has retired** | Chosen. The split is the existing one. |

It needs one restart, to add the secret. Its record in the archive keeps its name, so that restart is judged like any other.

`TestViewOfOneProcessBecomesPartitionsWithoutItsHost` splits a view whose only host is down.
