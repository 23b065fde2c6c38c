# The cost of an idle group

## Problem

An idle host member took 14 to 26 ms of CPU per second, in 400 to 600 context switches. Hardly any of that is work: one wakeup of an idle Go process costs
several switches of about 40 µs each on this virtual machine.

## Changes

Three members with one relay and one view, 15 s per run, on a machine that other work kept busy. The figures are noisy.

| Change, cumulative | Follower, ms/s | Leader, ms/s | Runs |
|---|---|---|---|
| bbd5010 | 13.9 to 19.6 | 23.5 to 25.5 | 3 |
| The group stops Raft's clock; tunnels acknowledge data instead of sending keepalives by a timer | 8.4 to 10.1 | 10.8 | 1 |
| The heap's prefaulting backs off from 10 wakeups a second | 3.7 to 3.8 | 7.5 | 1 |
| The host polls the directory once a second instead of twice (no gain above the noise) | 4.1 to 5.5 | 5.9 to 7.7 | 2 |

The leader is taken to be the most expensive member. I had assumed that Raft was all of the cost. The prefaulting showed only when a quiescent directory without any client still had 110 switches per second.

The leader misses the goal of 5 ms. It also sends each subscriber four keepalives a second, on which the subscriber's failover depends, and answers the head audits.

## Design

Slowing the clock by a factor would slow every failover by the same factor. Here a follower with a request in progress watches the leader at the normal rate, and one announcement
restarts every member's clock. More than 12 read barriers a second also end quiescence, so a group that only serves reads fails over as before. With a paused leader, the first write
succeeded after a median of 638 ms (worst of 10: 676), against 499 ms (779) measured earlier for bbd5010; the two were not run alternately.

Forgetting the leader at the first pre-vote would save one timeout, but lets one member with a bad link depose a healthy leader.

## Pebble's timer

An execution trace of an idle member, grouped by wakeup, showed that Pebble's default compaction scheduler wakes ten times a second: most of a follower's wakeups, and over half of a leader's.
The store now has a scheduler with the same limit, whose timer runs only during compactions.

| `BenchmarkIdle`, ms/s | Follower | Leader |
|---|---|---|
| 8 virtual processors: bbd5010 | 36.2 | 53.0 |
| The same, before this change | 10.3 | 11.3 |
| The same, after it | 6.2, 6.0 | 9.3, 13.7 |
| A quiet 32-core machine, after it | 3.6, 3.2, 2.6 | 4.8, 4.8, **6.0** |

The last row resolves 0.4 ms for the leader. What remains there each second is four keepalives per subscriber, a poll of the directory, a heartbeat, the caches' expiry timer,
and a head audit every other second. No consumer uses the `waitMs` of `listChangedRepos` yet.
