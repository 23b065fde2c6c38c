# A recovering host waited for requests that it held itself

**Found by** an independent, model-run check of a record of requests, once. Two later tests of that kind reproduced it with
key rotations just before a reboot.

**Symptom.** Every member of a host rebooted under load. It answered 503 for 15 minutes, and its relays refused `getHostStatus`
with `drain`.

**Cause.** Each drain waited 1.5 s for the requests that were open when it began. A recovering member holds a request for 5 s, and a
relay with outstanding repairs sends the next one meanwhile. All relays also had to pass in one attempt.

**Fix.** A relay numbers its exchanges with a host. The host reads the count once, and each drain waits only for those, so a relay that has
drained stays drained. A request that has failed no longer counts while its outcome waits for the directory.

**Rejected.** Remembering which relays have drained does not help a relay that always has a request open. Sending the recovery's
duration needs the relay's clock to run while its machine is suspended. A mark stored at the relay could be reset by anyone.

**Mistake.** A request with an answer stayed open until the directory had confirmed that, so a rebooted host waited through an outage
of the directory. A model-run test of the fix showed it. Now it ends with its response, and the relay reports `pendingRev`. The host waits for
that only if it is above all of its heads. A response of over 4,096 records still waits for the directory midway: its unread rest
may hold commits that the host lacks, and reading it first would need unbounded memory.
That has [since been fixed](reboot-during-directory-outage.md).

**Second fix.** The host still held the requests that the first drain covers. In a later model-run test, reboots of three or five members under
load usually took about 21 s, because a request fails over from member to member. A member whose state may be old now refuses `getHeads`,
`getCommits` and `getRepos` after 100 ms. That made the test of the large repair pass: it had rebooted the host before the relay's `getCommits`,
and had shown a held request instead. It now waits for that call, and fails as expected again.

**Cost.** Callers of those methods retry a 503 where they used to wait through a short recovery.
A second request to each relay per attempt. `drain` takes `exchangeCount`, not `true`; no release had it.

**Tests.** `TestRecoveryDoesNotWaitForARequestThatBeganAfterItsStart`, `TestDrainHostIgnoresALaterExchange`,
`TestRebootedHostWaitsForARelaysPendingAnswerOnlyIfItsDiskLacksThat`, `TestRecoveringMemberRefusesARelaysRequest`.
