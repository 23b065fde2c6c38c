# When the head audit may fetch, and who asks the hosts

## Problem

The audit has to find a withheld final commit within 15 s, and must not fetch a commit that is merely on its way. It cannot tell the
two apart except by waiting. Its requests must also not multiply with a view's partitions.

## How long to wait: timers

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

## How long to wait: positions

The timers above still failed on saturated machines: 7 undamaged repositories were fetched in one run and 975 in another, honest relays
were demoted, and freshness p99 was 2.9 s after relays had returned from an outage. Reading the code gave five causes:

1. The wait for a lagging stream ended after 30 s, or after 3 s without a commit from that host, also when the view itself was the cause.
2. A view that was behind counted as catching up only while no relay had one current commit.
3. A reader that waited for a revision had it fetched 2.3 s later, without any of the audit's rules.
4. Every fetched commit counted against every relay, including commits that the relay delivered a moment later, that it had replaced by a
   `#sync`, or that the view had shed more than a minute before.
5. A relay that returned with a backlog made the audit wait, although the audit had already fetched that backlog.

Now one function, `classifyDelivery`, decides for the audit and for readers alike, from evidence that a relay cannot use to its advantage:

| Evidence | Conclusion | What a liar gains |
|---|---|---|
| The commit is in the pipeline | In transit | Nothing: a false copy demotes it |
| The stream's last commit from that host is 3 s later, by that host's clock | Skipped | An earlier fetch, once the other relay has passed the commit too |
| Inputs pile up in this node, it was not scheduled, or it has just reconnected, and the median applied commit is old | In transit, while that lasts or the stream gains on real time | Nothing: the evidence is local, rejected inputs do not count, and a lag cannot fall for ever |
| The stream is delivering commits that are over 10 s old, and older than the head by as much | Overdue at once | An earlier fetch |
| None of these | In transit until the commit is 10 s old, then overdue | 10 s |
| The stream is disconnected, and the host too was unreachable until less than 5 s ago | In transit: this node was cut off | Nothing |
| The stream has not reached the last overdue commit | It counts as down | Nothing |

Each head has its own deadline, counted from its revision but no earlier than the previous listing. With one deadline for a page, a commit
just after the page's listing would wait twice.

Options rejected by reasoning:

- **Progress frames from the relay** ("I have published everything up to time T"). A claim of slow progress has to be capped just the
  same, so it adds a protocol extension and no information that the commits' own revisions lack.
- **Waiting for as long as a relay delivers older commits.** A relay that delays everything by a minute looks exactly like one that is
  a minute behind. No rule can both wait for the second and repair within 15 s with the first, so a relay more than 10 s behind counts as down.
- **Only the 10 s deadline.** Simpler, but every lost final commit would take 10 s, and a view that stays overloaded would never find one.

The cost is that a lost final commit on a host with no later commit takes 10 s instead of 5.

A relay is blamed only for a commit that it passed, that no stream announced, and that it still has not delivered one period later.
Relays no longer shed commits: that was the one way in which an honest relay reordered a host's commits by many seconds.

Measured with 10,000 accounts, 3 hosts, 2 relays and one view on 6 cores of a shared machine, data on tmpfs, one run each:

| Case | Timers | Positions |
|---|---|---|
| 2,500 commits/s; the view is stopped for 97% of each 450 ms, for 45 s: undamaged repositories fetched | 264 | 0 |
| The same run, before that: 200 repositories damaged, all repaired after | 3.3 s | 3.1 s |
| 4,000 commits/s; both relays down for 25 s: freshness p99 while they are down | 3.3 s | 1.0 s |
| The same: honest relays demoted | 2 | 0 |
| The same: freshness p99 in the 10 s after they return, when their catch-up saturates the cores | 6.6 s | 2.4 s |

The timers' run of the second workload also had slower writes (p99 0.7 s against 0.15 s), so some of that difference may be the machine's.
The last row had a further cause, fixed afterwards: the relays' backlog counted as the view's own, so waiting readers were ignored.

## How long to wait: while the stream advances

"A relay more than 10 s behind counts as down" was wrong. On 30 machines both relays of one view were over 10 s late for a moment. The view began to fetch, each fetch
moved the position that the stream had to reach, and it made 648,000 fetches in four minutes. On a machine that paused for seconds, small workloads also fetched 4 to 174
undamaged repositories. Reading the code gave four causes. Scenarios in virtual time reproduce the first three on the old code.

| Cause | Now |
|---|---|
| The fixed deadline | It restarts whenever the stream has advanced by 1 s toward the commit. Fetches move a stream's goal only while it delivers nothing. |
| A relay that resumes has seconds of commits in progress at once, and reorders them by more than 3 s of revisions | The stream must also have passed the commit 2 s ago, in samples that a pause does not advance. It must have passed the whole listed page too, because a host may store a commit long after it chose the revision. |
| One lost commit on an idle host made the streams count as down for the next | That takes three, or a refused connection |
| A connection that timed out counted as down after 1.5 s | Only a refusal does. Idle timeouts exclude pauses. |

My first version had no absolute limit for a stream that gained on real time. An independent check postponed a repair for ever by following each commit with an old one, and
for as long as the relay's log by replaying it in real time after the view's restart. Reconnecting would have done the same. The limit is now 2 minutes. That is the
price: if all of a view's relays feign a backlog, they gain 2 minutes instead of 10 s. If one of them is current, the limit is still 10 s.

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
