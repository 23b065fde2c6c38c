# Whose takedowns an empty partition inherits

An indexer's flags do not name its view, so its secret stood for that, and two views with one secret shared their takedowns. This had been [given up](wrong-answers-without-a-fix.md), because a second view and a
replacement of a running partition start with the same inputs. They do, but they do not stay the same: a query node then calls, and it knows the view's public URL.

| Option | Verdict |
|---|---|
| Refuse a partition while another with its secret serves its slots | Not built. It stops a rebuild beside the old partition, and the next rebuild in each existing pair of such views. |
| Inherit only from partitions that are down | Not built. A second attempt at a rebuild beside the running partition would inherit from the abandoned first one, and silently lose takedowns. |
| One set for each view URL | Not built. Bans must apply before ingestion, when no query node may have called, and a view that changes its URL with its disks would lose all. |
| Both signs | Chosen. |

Each partition has an entry in a registry, with its members and the URLs of the query nodes that have called it. One without a current disk inherits from the own sets of:

- the partitions that do not serve, unless it is registered itself;
- those that share a view URL with it or with those, and those that no query node has called;
- the set of earlier releases, if some slot has no registered predecessor.

It marks them as replaced, and takes their view URLs. A partition that was only down clears that mark when it registers again.
It stores the URLs of the views that it has left out. A query node of one of them is refused until the leader has inherited that view's policies too, which takes about a second.

So every doubt still ends in a needless takedown, which can be reversed, and not in a lost one, which nobody notices. The exception is a view that changes its public URL and its partitions' URLs while the old partitions keep serving. That is now a second view.

## What remains

An empty partition starts at a new URL while the other view's partition is down. It has the same inputs as the rebuild of that one, and inherits from it.
