# A population of realistic readers

## Problem

The read path passed every workload and failed with readers as uneven as real ones. The workloads hid it in three ways. Their readers
shared a few authors, so the cache held 40 KB per reader, where 400 follows among 30 million accounts take 257 KB. Those authors rarely wrote,
so a timeline seldom changed while it was read. And `mumble bench synthetic`, the only benchmark with millions of accounts, allowed 100 follows,
read one uncompressed page, and sent a token only for timelines. Nothing sent feeds, search or notifications.

No speed was measured for this entry: the machine was shared, with a load average of 40 to 110.

## The population

| Property | Design | Why |
|---|---|---|
| Who reads | A multiplicative permutation of the accounts; its first `count` are readers | Any generator can tell in constant time how many follows an account has. A stride would put all readers on a few hosts, and the permutation that selects the followers of the most followed account would make every reader one of them. |
| Follows of a reader | Lognormal with mean 400 and sigma 1.1, and five with 50,000 | The median is 218, and 1% have more than 2,800. The shape is an assumption, not a fit to data. |
| Follows of the others | About one | Readers' follows are what a timeline touches. Sixty for everyone would be 1.8 billion records that no timeline reads. Follower lists and counts are therefore shorter than real ones. |
| Who is followed | Zipf's law, as before | The top account after the most followed one is in about a quarter of the timelines (calculated). |
| Who writes | 30% readers by their activity; of the rest, half by the same Zipf's law and half uniformly; one commit in 1,000 by the most followed account | Popular authors change timelines, readers' likes and follows change their viewer state, and uniform authors miss every cache. |
| What is liked and read | In 70% of cases, the author's last post of the run | Otherwise all likes go to old posts, and the counts on a timeline's first page never change. |
| Activity | Lognormal with sigma 1.5, independent of the number of follows | The busiest 1% send about a fifth of the reads (calculated). |
| Mass followers | A fixed fraction of the reads, with a metric of their own | Five among a million, drawn by activity, would be read too rarely to have a p99. |
| Arrival | Readers become active in order, at a rate | With uneven activity, most of a million readers would never be drawn, so memory would be understated, and first reads would be mixed into every other figure. Now nearly all arrive during the warm-up, and a few in the window give `first_read`. |

## One sender and one checker

The synthetic benchmark had its own reads and a weaker check: post CIDs, and whether a timeline's authors are followed. Adding paging and
minimum revisions there would have repeated the load generator. Instead, its sender and checker now take an interface of the population, which
the synthetic hosts implement from their commits. Synthetic runs so gained the checks of order, completeness, revisions and counts of posts.

The checker needs an account from a DID, on every generator. A hash table of 8 bytes per account does that, and replaced each host's Go map.

New features draw random numbers only when they are on. The records of a default dataset have the same digest as at 68e91c97, and the old and new
generators sent the same number of reads of each endpoint for `quick.yaml` and `synthetic/quick.yaml`. In synthetic runs, which responses are decoded or
recorded has changed, at the same fractions, and `getProfile` and `getPostThread` no longer carry a `limit` that they do not have.

## CPU time per read

Dividing the view's CPU time by the reads charges them for ingestion: 8,000 commits/s cost more than a few thousand reads. A window can now name a
baseline with the same writes and no reads. The baseline comes last, because a query node with an empty cache applies the change feed more cheaply.
The difference includes whatever a read makes a commit cost, and is too low if the view is still catching up during the baseline.

## What fits one machine

We expected follows to fill the disk. Accounts do. Two runs of 400,000 accounts, one partition each:

| Binary | Records | Of them readers' follows | Disk at readiness | After the run |
|---|---|---|---|---|
| This commit | 2.35 million | 0.33 million | 1.61 GB, at most 2.04 | 1.21 GB |
| 68e91c97 | 5.46 million | 3.45 million | 1.95 GB | 1.45 GB |

So an account with a profile and 2.5 posts takes about 3 KB, and 5 KB during the backfill; a follow takes 110 bytes at readiness. Thirty million accounts
need 90 GB without any reader, and a million readers another 44 GB. `synthetic/readers.yaml` has 5 million accounts and 100,000 readers, for
an estimated peak of 33 GB. That is an extrapolation by a factor of 12. The full population is `readers-large.yaml`, for 24 machines. Neither has been run.

## What is missing

- Synthetic posts are never replies or quotes, and have no embeds: a post is a function of its author and key alone.
- A synthetic host rebuilds the repository's tree for each commit, so mass followers write only when they are drawn as arbitrary accounts.
- The model has no index by subject. It cannot tell whether notifications, likes or followers are complete, or check their counts, except the most followed account's.
- The history checker takes a notification for a post without `repoRev`, so `listNotifications` is checked only during the run.
