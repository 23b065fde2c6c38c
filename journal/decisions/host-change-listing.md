# Listing changed repositories and finding commits

## Problem

Twenty-five views each ask every host which repositories changed since a cursor, and then fetch the missing commits of
thousands of repositories per second. Neither may add a random row to each commit, and a host restored from an old disk
must not accept a cursor from the history that it lost. All options below were reasoned about; only the chosen ones were built.

## Changed repositories

- **Scan the event log from the cursor.** No extra state, but it reads 3.5 KB per commit per view, and the cursor expires.
- **An index row per repository, keyed by its latest seq.** One insertion and one deletion per commit.
- **A list in memory, sorted by latest seq** (chosen). A change appends an entry and marks the old one, found by binary
  search; the list is compacted when half of it is stale. It takes 16 to 32 bytes per account and no row, since the head
  row already has the seq and a restart sorts by it. A listing from the beginning is the same code, and no cursor expires.

A cursor is a seq and the random ID of the leader's term that assigned it. Terms are replicated rows, so cursors agree
across members. A restored host starts a new term at its old seq; a cursor from before that point stays valid, and one
from after it names the wrong term, however many events the host has emitted since.

## Commits of one repository

An index by (repository, revision) is a random row per commit and needs its own expiry. Instead each commit writes a
link, keyed by its seq, to the repository's previous commit. Links are appended in key order, and retention removes them
with one range deletion. Finding n commits takes n point reads, which suits repair, where n is usually below five.
