# What a relay keeps outside its disk

## Problem

A relay's numbers started at its clock in microseconds. That had four consequences:

- Two relays that started together had overlapping ranges. One accepted the other's cursor, and skipped 7,089 events.
- An empty relay whose clock had gone back reused numbers.
- An empty relay had lost its bans and quotas.
- An empty relay republished each account's recent history: 300,000 old posts before the 500 that a subscriber had missed.

## Foreign cursors

| Option | Result |
|---|---|
| The relay's ID in the low bits of each number | Exact, but numbers would no longer be consecutive, which subscribers use to measure lag. |
| A random offset, stored on the disk | An empty relay without an archive would restart at a lower number half of the time. |
| An offset from the hash of the public URL, below 2^52 | Chosen. It needs no storage. With a billion retained events, two relays' ranges overlap with a probability of about 2^-21. |

The offset alone was not enough. The upgrade, and every restore, jumps over a wide range, and a cursor inside a jump was
accepted silently. So a stream now accepts a cursor silently only if it has that event. That rule also covers a
subscriber that had read events which an old disk lacks, once later ones exist.

Two relays behind one URL and without an archive still share a range. With an archive they reserve different ones.

## Reserved numbers

The record holds a number above all that were published. A start that cannot prove its disk current begins above it.
The first plan reserved 2^36 numbers at every start; a crash loop would then have used up the 2^53 within two days. Now a
start takes 2^33, and a disk that is current and holds the latest reservation takes none.

## Republished history

Storing the hosts' cursors, and resuming from them, does not suffice: the head audit runs beside the stream, and fetches
the history of every account that the empty relay does not know. A wall-clock time of the last publication needs a margin
for the hosts' clocks, and republishes that margin. The archive has instead the newest published revision of each host,
written once a second while it changes. During the first listing of a host, the empty relay stores fetched history up to
that revision without publishing it. Streamed commits are never withheld.

At first, a commit that the lost relay had deferred, with a revision below that mark, was not published. The mark now has
[a list of exceptions](../bugs/empty-relay-omits-overtaken-commit.md).
