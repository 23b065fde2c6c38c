# IDs of followed accounts have a budget

**Problem.** A set of follows is an array of dense IDs, which [keeps timelines fast](timeline-index.md). The table of IDs removes none, and anyone can follow DIDs that do not exist:
[300,000 updates kept over 64 MiB](../bugs/followed-dids-stay-in-memory.md).

Only the last option was built.

| Option | Result |
|---|---|
| Discard the cache when the table has doubled | One account could empty the cache of a large view at will. |
| Collect unused IDs | It needs the loads in progress and the evicted cells of pinned reads as roots, and two grace periods before a reuse. A cached follow of 12 bytes would still keep 370 alive. |
| No ID for an account without posts | Every timeline would look up each such follow. |
| Keep the text of other DIDs in the cell | A million long ones take 300 MB, so it needs a further limit on follows. |
| **A budget, and beyond it a hash in the cell** | The usual path is unchanged, and the excess is evicted like any cell. |

The budget is a quarter of `--cache-bytes`, plus two IDs for each account that has posted or been read. An account with a feed item always has an ID, so a timeline only has to look each hash up in the table.
Two reads need the DID itself: an app's `OfFollowed`, and a timeline while the feed index loads. They read the follow's record, which adds one cell to the one that they need for that account in any case.
While the view has lost accounts, a timeline with such a follow is marked incomplete.

One client can use up the budget until the node restarts. That costs other readers one lookup for each later follow of an account that had no ID.

Within the budget, `BenchmarkTimeline/OneReader` took 17.9 and 24.1 µs of CPU time before, and 20.4 and 22.9 after, in alternating runs on a loaded machine. The path beyond the budget was not timed.
