# Comparing answers with the reference AppView and PDS

**Problem.** Several wrong answers had been found by reading the reference's source. Nothing had run both on the same data.

## The harness

| Choice | Options tried | Result |
|---|---|---|
| Starting the AppView | `@atproto/dev-env`; the `bsky` and `bsync` packages directly | The newest dev-env depends on bsky 0.1, while 0.7.2 is current, so it was only read. Redis turned out to be unnecessary. |
| One network or two | Both views read one relay | DIDs, CIDs and times are equal, so responses compare field by field. A viewer reaches both views through the same host, which also tests the proxy. |
| Order of writes | One at a time, each awaited at the reference | The reference evaluates gates and ancestors when it indexes a record. Seeding about 1,300 records took 55 s on a loaded machine. |
| Accepting a difference | Rules over single differences, with the seeded facts | A list of ignored paths would have hidden wrong counts. The rule for counts computes the exact excess from the dataset. Each rule must accept something. |

The first run made 2,997 requests in 183 s. Fewer repeated feeds and one viewer less brought it under the limit of three minutes.

Wrong guesses:

- List mutes seemed broken in the reference. It exempts followed accounts on purpose.
- `updateSeen` had no effect there, because its store had no data plane to tell, and its own client needs HTTP/2.
- A reply was missing from the reference altogether. When a thread mute filters a record's only notification, it goes on to insert an empty list, and
  the record is not indexed. The seed now mutes last.

## What was wrong in Mumble

- A block had no effect for third parties: a blocked account's reply stood under the blocker's post, and its quote showed that post.
- No notifications for likes and reposts through a repost, for likes of feeds and labelers, or for joins through a starter pack. An embedded feed or list notified as a quote, and a mute of quotes removed it.
- Muted accounts' replies stayed in `getPostThreadV2`, and their reposted posts in author feeds.
- `moreReplies` counted replies that no request would list. `getPostThread` lacked `threadgate`. Notification preferences had fields outside their types.

## Blocks between third parties

| Option | Verdict |
|---|---|
| Omit the reply, and subtract it from `replyCount` | Each post in a timeline whose author blocks anyone would need its list of replies. |
| Omit it, and keep the count, as the reference does | Breaks the promise that a count is the length of its list. |
| A `blockedPost` in its place (chosen) | No content, an exact count, and the lexicon allows it. `getPostThreadV2`, whose items are not a counted list, omits it. |

Likes have no placeholder, so they stay listed. An account's cell now has its number of blocks, so a pair of accounts without any costs two comparisons.
Only an account's newest 20 list blocks apply to third parties: with all 1,000, one page of replies could take 100,000 lookups.

## Not done

Notifying the authors between parent and root needs the chain of ancestors, which lies in other partitions and may arrive later. The reference repairs that on
each out-of-order insert. Here it would be a second index write per ancestor, or a read that visits every thread of the viewer.

## Cost

Three alternating runs on a shared machine at a load of about 25, before and after, in CPU time. The synthetic accounts block no one, so this is the cost for those.

| Benchmark | Before | After |
|---|---|---|
| `Endpoints/TypicalTimeline` | 35.6, 28.4, 33.7 µs | 39.4, 26.8, 23.7 µs |
| `Endpoints/TypicalThread` | 13.0, 9.7, 8.0 µs | 14.1, 10.4, 7.8 µs |
| Rows of a cold timeline, in the same 5 fills | 526 | 555 |
| `Extract/Like` (elapsed) | 1.21, 1.07, 1.01 µs | 1.27, 0.76, 0.76 µs |
