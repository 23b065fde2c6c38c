# Two suspects of overload that were no defects of ingestion

Both come from earlier runs on many machines, and were repeated once with a view of 2 processors on a shared machine.

**A view whose relays are all paused fetches from the hosts** ([deferral.md](../decisions/deferral.md): 111,000 fetches). Both relays were stopped for 25 s, at 1,500 commits/s
of 3,000 accounts. The view fetched nothing for 10 s, and then the changed repositories after each listing: 8,696 fetches of commits, and no export.
Freshness was about 1 s meanwhile, no read failed, and the fetches ended within 3 s of the pause. Those commits were in no stream, and a view cannot tell a paused
relay from one that withholds. P5 requires it to converge then, so a test that expected no fetch was not kept.

**A restarted view refuses reads after it has caught up** ([warm-start.md](../decisions/warm-start.md)). After 25 s offline at 2,500 commits/s and 3,200 reads/s, reads failed for 8 to 11 s
after the deferred commits were gone, with and without [the change of the catch-up](../bugs/catch-up-delays-reads.md). So the backlog was not the cause, as had been guessed. Fills of the
cold cache took 0.4 to 0.9 processors in that time, and the view recovered by itself. In a third run, on a busier machine, it had not recovered when the run ended 14 s later.

Three later runs looked for a limit that refuses reads beside idle processors. A view of 1,500 accounts was killed for 25 s at 800 commits/s. With a warm cache,
1,000 reads/s and those commits took 0.55 of its one processor. One run each, on a shared machine:

| `GOMAXPROCS` | Reads/s when it became ready | Processors used in the next seconds | Reads refused for overload |
|---|---|---|---|
| 1 | 1,000 | 1.1 to 1.2, for 4 s | 1,552, all in those 4 s |
| 1 | About 720, rising to 1,000 in 11 s | About 1.1, for 3 s | 0 |
| 3 | 1,000 | 2.5 for 1 s, then 1.1 | 0 |

The view refused reads only while its processor was saturated, and stopped when it no longer was. A cold cache more than doubles the work for some seconds, and a 503
after 1 s of waiting is the documented answer to overload. So this is a limit of capacity, which the manual now states, and nothing was changed.
