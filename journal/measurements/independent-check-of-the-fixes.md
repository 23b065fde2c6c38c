# Independent checks of recorded requests after the correctness fixes

Three independent, model-run tests recorded clients' requests to real processes under load and faults. Each checked its record with its own extension of
one checker. Each bug that they found has its own file.

| Commits | Runs | Faults | Commits recorded | View responses | Emphasis |
|---|---|---|---|---|---|
| 6b28d14 | 7 | About 1,050 | 73,000 | 73,000 | Groups of five members, sign-in, private state, labels and 612,000 stream events |
| f7aecfd, 8d60390, 43a754f, 1e420be | 4 | 1,019 | 75,767 | 64,864 | The same, after its fixes. All 7 planted errors were detected. |
| 5cdfee9, 2c5d8c0, 0536b70 | 13 | 1,307 | 88,666 | 106,915 | A replay, a move and a purge together, 80,956 lies of relays, gates, lists and 364 erasures. All planted errors were detected. |

The first found six bugs. The second lost no write, and found a slow recovery and an inactive account that a restore announced as active. Its checker needed two
exemptions for responses with `Mumble-Incomplete: records`. The third found eight bugs, and lost acknowledged commits only in restores in which no relay had them.

None of those covered `did:web`, standard peers, feed generators, OAuth scopes, email, stated limits, full disks, the minimality of repair, peak rates or the web client.

A fourth check, of 65ec557, found five bugs and no loss. It added `did:web`, lying standard hosts, OAuth, app passwords, email, a feed generator, six limits, full disks,
and the minimality of a repair among 50 repositories. At b66a00b its two histories and its search for hidden content had no violation, with no rule ignored. Of its five
cases, one still failed there: `TestKnownIssueCachedDocumentFencesAnAccount`. It restores a host only after both relays have everything, and does not cover peak rates,
clients, upgrades, rate limits, forks of the directory or the checking tools.

A fifth check, of 344db16, found eleven bugs. It added moves, restores, labels, a comparison with a new view, and rolling upgrades from e71e2c6. At d0057a3 the scripts of
its cases and of the fourth check's passed, and so did every history without an upgrade, with no rule ignored. Its upgrades do not judge three known bugs of e71e2c6
while that release's nodes run. **Two of the four upgrades had a violation, whose logs are gone:**

- `mumble timeline` lacked the account's last post during a move, while the view and all hosts were still e71e2c6. **It is not explained.** Four later runs
  posted and read during 420 moves, with delayed requests and paused nodes; two added partitions, kills and 5,000 posts. No timeline lacked the last post: 4,814 on servers
  of e71e2c6, and 4,855 on those of 85208ba. Reads after an abort, in a move that stopped before the activation, and from a second device were right or refused too.
- While two of each partition's three members were still e71e2c6, a view showed a handle of a simulated standard host that a new view found invalid.
  The later comparisons had no difference. Both releases [keep a withdrawn handle for 27 s](../bugs/identity-event-during-a-lookup.md), which is the probable cause.

It does not cover peak rates, most limits, the web client or most checking tools.
