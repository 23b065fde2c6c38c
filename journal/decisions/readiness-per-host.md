# Readiness per host, and status in order with commits

## Problem

Readiness was one bit for a whole relay or view, and no rule for it was right:

| Input | Result at bbd5010 |
|---|---|
| A host that refuses connections counts as caught up | An empty view answered "Profile not found" for its accounts. A view with an old disk showed a deleted post. |
| A host that makes progress is waited for | One host with an endless listing kept a restarted view at 503 for every account |

Separately, a view applied a commit that followed a reactivation while it still had the account as inactive, so a read with that minimum
revision got an empty feed in 30 of 30 rounds.

## Where the unconfirmed accounts are recorded

Compared by reasoning:

| Option | Why not |
|---|---|
| A state in each account's head | A restart would rewrite every account twice, and old members of a group decode heads |
| In the leader's memory, sent to followers with its progress | A second channel that has to be ordered against the log, and that a new leader loses |
| **One checkpoint entry, stored after the data that it confirms** (chosen) | Rewritten whole on each change: 8 bytes per unconfirmed host, at most four times a second once ready |

The entry is a sorted array that is searched without decoding. It distinguishes a *stale* host (all accounts), an *unlisted* host (only accounts that
are not stored) and single accounts. Without the last, one repository whose export always fails would keep its whole host at 503.

A relay confirms an unreachable host only if the stored cursor resumed without loss, its backlog is applied, and its `listHosts` names the host without a ban.
Without that last request, the silence of a relay that never crawled the host would count as confirmation.

## How long readiness waits

Waiting is still worthwhile: counts are incomplete until all hosts are in, and a backfill without readers is faster. Any measure of progress that a host
controls can be trickled, so the limit uses the one number that it does not: its accounts in the directory, at 100 ms each, plus 30 s for a
backfill or 5 s for a restart. With the endless listing, a view that cannot show that its disk is current now serves after 5.3 s (one run, shared machine).

My first version did not wait at all, after a restart, for a host that had never been listed, so that 5,000 hanging hosts would cost nothing. The power-loss test failed:
a healthy host can lose that mark in a crash. Such a host now has 500 ms to answer.

## Status

A commit is now held while the stored status is inactive, until the host has answered a request that started after the commit arrived, or has reported that status at a
revision at least as high. I rejected taking the commit itself as proof of reactivation: it holds for our hosts, but no specification says so.

The simulation got aborted and nullified migrations, restores of the sink, and a check that a status shown with a commit did not end before it. It failed at once
on the old code. Two more cases of the kind:

- **The answer is overtaken** (found by reading). The host says "deactivated", reactivates and commits, and the commit is applied before the answer. Such an answer is now
  discarded and asked for again, with commits held meanwhile, so that a busy account cannot outrun its takedown.
- **A first commit arrives after the deletion** (found by 1 of 50,000 seeds). Nothing was stored for a deleted account that the view did not know, so the late commit
  stayed visible for good. Deferral would have made that common. The deletion is now stored.

## The healthy relay that was demoted

I first suspected a race between the audit and a late commit, and an outage of the directory or of both relays did not reproduce the demotion. An outage of *one* relay did, in virtual time.
A batch of frames counted as current if its newest commit was, so a relay that caught up with some hosts while current for others seemed to deliver many times the real rate, and the
other relay then had "less than half". A lying relay could have done the same on purpose. Commits are now counted one by one, against those that were verified and applied.
