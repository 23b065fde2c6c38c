# When the head audit may fetch, and who asks the hosts

## Problem

The audit has to find a withheld final commit within 15 s, and must not fetch a commit that is merely on its way. It cannot tell the
two apart except by waiting. Its requests must also not multiply with a view's partitions.

## How long to wait

Each host is listed every 2 s. The rule for a head that differs grew in four steps, each after a failure:

| Rule | What went wrong |
|---|---|
| Wait 3 s, and for as long as no relay is current while one gains on real time or is slowed by us | Every restart took 3.1-3.3 s to become ready, with nothing to repair |
| Also stop as soon as the heads have arrived | On an overloaded machine 975 undamaged repositories were fetched. The probable cause: a relay's lag is the age of its *newest* commit, so one that lags for some hosts only, or that neither gains nor blocks, does not count as catching up |
| Also wait, up to 30 s, while a stream delivers that host's commits but has not reached the listed revision. Both revisions come from the host's clock, so skew does not matter | After an expired cursor, 20,000 repairs waited 3 s for a stream that had said it would never deliver them |
| Count the 3 s from the revision's own time after a restart, after lost events and in a long listing | |

The last step cut a restart beyond the relay's retention from 8.6 s to 5.3 s (one run each). The third is covered by a test with a mock
relay; I did not repeat the overloaded run. It is bounded because a lying relay could otherwise trickle old commits for ever.

With these rules, `workloads/replay-quick.yaml` repaired interior gaps in 0.53 s and final commits in at most 6.3 s, and fetched no
undamaged repository (measured before the last step). With no relay connected there is no wait at all.

A head that still differs is not trusted either: it schedules a `getHeads` request, whose answer passes an identity barrier. The audit
cursor advances once that repair has a marker in the checkpoint, so a host that is down keeps neither the cursor nor memory.

## Who asks

Each partition asking for its own slots costs no extra bytes, but 400 hosts times 8 partitions times 25 views is 40,000 requests/s.
Options, compared by reasoning only:

- **One partition audits all slots and pushes heads to the others.** Its cursor would have to wait for every partition's storage, and
  one partition that is down would stall them all.
- **A shared cache with the host's own cursors (chosen).** The partition that already serves identity barriers follows each host once and
  keeps 30 s of pages. The others ask it for all hosts in one request, four times a second. Each keeps its own cursor, and lists directly
  when the gateway is down or lacks that cursor. To rejoin, it takes the gateway's latest cursor, lists the host directly to the end, and
  continues from the gateway's, which can repeat heads but not skip any.

A host then gets two requests per interval from a view, whatever the partition count: the gateway's, and that of the gateway's own
partition. In a running view of four partitions, three read no listing bytes from hosts over 10 s while their audited heads kept rising.
The cost is up to 2.25 s more until a withheld commit is noticed.

Standard hosts have no cursor to share, so each partition sweeps them itself.
