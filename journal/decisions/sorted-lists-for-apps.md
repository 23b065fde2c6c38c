# Sorted lists, the follow graph and mutes for apps

## Problem

An events app written against `app` gave wrong lists. Every list was newest first, so it scanned 1,000 entries and sorted them itself: the soonest event
vanished behind 1,000 newer ones. It indexed all follows again, and lost the events of the oldest at 1,101 follows. It had no handles, and showed muted authors.

## Sort keys

| Option | Cost | |
|---|---|---|
| A byte string in each entry's key | A new `Position` in the rows, the change feed, the cache's windows and every cursor, all of which the timeline uses | Rejected |
| An integer in place of the position's time | One field in an extracted entry. Rows, feed, cache and cursors are unchanged. | Chosen |

The time has 52 bits, so a key has 51 and a sign: milliseconds for 71,000 years, but no names. An ascending index stores the complement. A range is a cursor and a
stop condition. A range that starts at the present moves with each request, and in a descending index each start would precede every cached window, so that the read
would miss until its timeout. `Reader.Now` therefore has whole seconds.

## The follow graph

A list with `OfFollowed` merges one cached list for each followed account. The timeline's resident index would be faster, but costs memory for every account of the
network for each app index. The first version looked the lists up one after another. The second prefetches 32 directory entries, then 32 blocks, then their items.

`BenchmarkEvents`: pages of 20 with authors and counts, over HTTP, with directory, host, view and client in one process on 4 reserved processors of a loaded machine. The reads for a viewer go through the host.

| Mean, p99 and first read, in ms | 1,000 events, 50 follows | 100,000 events, 5,000 follows | The latter without prefetching (mean, one run) |
|---|---|---|---|
| Upcoming | 0.57, 1.1, 2.6 | 0.53, 1.2, 5.3 | 0.72 |
| From the middle of the range | 0.54, 1.2, 2.4 | 0.57, 1.0, 4.0 | 0.72 |
| Of followed accounts | 0.91, 1.8, 5.5 | 2.5, 5.3, 149 | 3.4 |
| The same, from the middle | 0.98, 1.8, 2.5 | 3.0, 6.0, 7.4 | 4.4 |
| Search for two words | 0.58, 1.4, 1.1 | 0.75, 2.0, 2.8 | 0.76 |

Each column is one run. The first two rows do not use the prefetching, so their difference, a quarter, is the noise between runs. Its gain is therefore not established.

## Mutes

Mutes are private state of the viewer's host. Sending them to the view with each request would let the app filter exactly, but would give every app's operator the list, and
needs 33 bytes of URL for each. Instead the query names one array in its response, and the host filters that, as it does a timeline. A page can thus be short.
The host recognizes an app's service by its type in the DID document, so it sends no probe to chat services or labelers.

## The test harness

`apptest` could have wrapped the in-memory partition of the query tests, which starts in 10 ms. That has neither the indexer's limits nor a host, so mutes, blobs and the
service ID would be untested. It starts real services instead; the four tests of the example that use it take 1.4 s together.

## What remains

A read of followed accounts is linear in the follows, also when few of them have entries. A cold one loads one list for each.
