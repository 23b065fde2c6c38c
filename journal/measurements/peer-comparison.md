# CPU per operation beside the peers

## Method

Published figures come from other hardware and other input, so the peers were run beside Mumble, in one run and on the same writes:

```sh
COMPARE_PEERS=1 GOMAXPROCS=4 go test -count=1 -v -run Compare ./test/peers
```

The figure is user plus system time of the whole process, with K-256 keys. The machine was a shared 32-core AMD EPYC with AVX-512 IFMA
and a load average of 25 to 60. Every Go process had `GOMAXPROCS=4`. The peers are `@atproto/pds` 0.7.3 and indigo at the version in
`go.mod`, on SQLite, which is their default.

**Stream consumers.** 100 accounts on two Mumble hosts start with 1,000 likes each. All four consumers are paused while 10,000 commits
of one like are written (mean frame 2.9-3.0 KB). Then each in turn is resumed and measured until it has every account's last revision.
Working through a backlog puts each program at saturation without having to find its maximum rate on a busy machine. Both relays read
the hosts and deliver to one measuring subscriber. The view and tap read the Mumble relay.

**Hosts.** 16 accounts of 1,000 likes on each host, then 1,000 `createRecord` calls from 16 concurrent writers, alternating between the
hosts. Each host has one subscriber.

## Results

Three rounds, all shown:

| Role | Mumble | Peer | Ratio, worst round |
|---|---|---|---|
| Relay, per commit | 47, 38, 46 µs | indigo relay: 812, 741, 745 µs | 16 |
| View, per commit | 91, 100, 72 µs | tap: 1,688, 1,647, 1,605 µs | 16 |
| Host, per `createRecord` | 460, 400, 460 µs | reference PDS: 16.3, 15.5, 16.0 ms | 34 |

## What these figures do not show

- The input is small and even: 100 accounts fit every cache, each has 100 commits in a backlog, and the frames are smaller than the 5 KB of real traffic.
- A backlog gives Mumble full batches, for signatures and for storage. At a low live rate its cost per commit is higher.
- The work differs. Mumble's relay and view sync their writes, while indigo's programs run SQLite with `synchronous=normal`. The view
  builds indexes and tap does not, but tap sends each record to a subscriber as JSON. The Mumble relay also has the paused view and tap
  as subscribers, and most of what it sends them falls outside its measurement.
- The host figure is at 16 concurrent writes, far from Mumble's saturation, so it includes little group commit. The reference PDS ran in
  development mode, which it needs for loopback URLs.
- PostgreSQL, which production deployments of indigo use, was not run.

## Interoperability

The same package runs four tests by default: the reference PDS behind our relay and view, indigo's relay between our hosts and our view,
tap on our relay, and an account that moves from the reference PDS to Mumble, back, and away again while it writes. They take 22 s on
two cores, and found no incompatibility. Installing the peers takes longer, once: about 2 minutes for the npm packages, which compile
SQLite, and 150 CPU-seconds for indigo.

A view converges through its audit of hosts even if it can use nothing from a stream, so convergence alone would prove little. The tests
also require commits applied from the stream and no rejection. indigo's relay forwards a commit whose inversion fails and only logs it,
so its log must be free of warnings about any account.
