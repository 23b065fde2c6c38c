# Views of selected collections

## Problem

An app that owned 176 of 315,000 records used as much CPU time, bandwidth and disk as a full view. A filtered consumer of another view's stream was 30 times cheaper, but
had to trust that view. The aim was the cost of the second with the promises of the first, and no new cost for a commit at a host, a relay or a full view.

## Who knows which accounts have a collection

| Option | | Why |
|---|---|---|
| An index of (collection, account) at the relay | Rejected | One more lookup or row for each commit. A relay has no records, so it would have to crawl every account once and could never see a collection become empty. A view cannot trust it anyway. |
| The same index at the host | Rejected | It adds rows to the write path of every host for a rare query. |
| The subscriber names its accounts, and the relay adds each that writes to a collection | Chosen for the stream | The relay keeps nothing between connections, and does no work without such a subscriber. Viewers, who have no selected record, need this in any case. |
| The host seeks in each repository | Chosen for listings | One seek for each changed account and partial view, as bulk work. |

These were decided by reasoning; only the chosen design was built and measured.

The first design of the audit had the host list only the accounts that have a selected record. That hides the deletion of an account's last one, and every deactivation, from a
view whose relays withhold them. Listing every head costs about 200 bytes of JSON for each commit, a tenth of a full view's traffic. So the host adds a 4-byte hash of each other
changed account, and the view asks for the heads of those that it tracks. The rest of the audit is unchanged.

Three places in the engine start a repair for an account that is not stored: a reader's minimum revision, a rotated identity, and the audit. The first two would have let any
anonymous request, or any key rotation, add an account. They now skip untracked ones. A viewer is added only after its token's signature is checked.

## Results

`partial-view-cost.yaml`: 20,000 accounts, 2,000 unrelated commits and 2 events a second, frames of 2,469 bytes, two relays, 60 s on reserved processors of a loaded machine.
Nearly every event is its account's first.

| Run | CPU time, partial of full | Received bytes | Disk | Event visible, p50 and p99 |
|---|---|---|---|---|
| 12 processors | 18 of 332 µs a commit: 5.4% | 0.1 of 4.0 MB/s | 18 of 571 MB: 3.2% | 320 and 389 ms |
| 8, with the profiler on in the partial view for half of the run | 2.15 of 27.2 s: 7.9% | 6.0 of 241 MB: 2.5% | 18 of 587 MB: 3.1% | Under 2 s |
| 8 | 1.97 of 35.1 s: 5.6% | 6.0 of 241 MB: 2.5% | 18 of 571 MB: 3.1% | 317 and 1,065 ms |

The disk figures are the benchmark's. `du` gave 56 MB for the partial view, of which 32 MB are the space that every node reserves, and 22 MB the copy of the directory.

`partial-view-quick.yaml` runs the app while both relays lie, withhold and replay, and two accounts move, one from a host that keeps signing. `mumble check` compares the
partial view's recorded reads and final listings, and finds no violation.

## What stands in the way

The goal was 2%. The profile of 30 s has 0.9 s of samples and no peak: 23% in the Go scheduler, 13% in Raft, 11% in identity barriers, 7% in reading the partition's
metadata. Most of it runs on timers whatever the traffic, so it would take an engine that sleeps. A first event probably spends 300 of its 320 ms in the wait for a predecessor that
a filtered stream never sends.

`listReposByCollection` reads every repository of a host, so a page can take its whole 5 s on a large one and be empty. tap takes an empty page for the end, and sleeps for a day.
A relay therefore answers 503 in place of such a page, and continues from where it was when tap repeats the request a minute later. A redirect to the next cursor would need no state, but tap's timeout of 30 s
covers all redirects. The search remains slow: an index that is built on the first request and kept current from the host's list of changes would fix that without touching the write path.
