# An independent check of the release

The checker was a model that had written none of the code. It used real processes, as a user and an operator, from 570bfcc4 to 36e8c198.
The networks were small, at 40 to 80 writes a second, and the machine was shared. So it judged answers, and no times.

## Bugs

| Trigger | Effect | State |
|---|---|---|
| A view with an old disk confirms an account while it assembles a timeline | One page of 4,143 responses omitted the account's 4 newest posts and showed 11 older ones, at a revision that had all. It was marked `records`. `mumble check` reported it as P3. | Fixed in 74ee311b. It occurred once, and not again in two runs before the fix or two after it. So only the fix's own test shows that it works. |
| `restore --at`, whose data directory never starts, and then a plain `restore` | A revoked token worked again, and a revoked invite code was listed as valid. | Fixed in 02c7cada, and tried again |
| A rolling upgrade directly from bbd5010, which is unsupported but not refused | After 00e65d44 it lost a draft, served a taken-down record, and kept an app password after a reset. | Fixed in d2de37a3, and tried again |
| A host without other writes restarts during a purge | Every batch was refused as overtaken, so the purge repeated its finished accounts one at a time. After 3 minutes, it had taken down no further account. | Fixed in f2a8cd18, and tried again with 3,001 accounts |
| A file in a view's `media/` is truncated on disk | It is served with 200. Files are synced before they are renamed, so this takes real damage. Deleting the directory repairs it. | Fixed after this check, by a checksum in each file's name (`TestStoreDropsDamagedFiles`) |
| `mumble bench` gives a view an old disk while one of two hosts is down | It counts omissions that are correctly marked as wrong answers; see below. | Open, in the tool |

## Recorded requests

Every run had a new seed, and no rule was ignored. The whole check ran at d2de37a3. One later commit, 3aa854c3, changed how an empty member joins a restored group,
so the restores and the random faults ran again at 36e8c198, which has the release's Go code.

| Commit | Checker | Runs | Faults | Writes | Result |
|---|---|---|---|---|---|
| 36e8c198 | `mumble check`, on four restores | 1 | 9 | 5,201 | No violation |
| 36e8c198 | `test/independent` | 1 | 32 | 5,429 acknowledged commits | No violation |
| d2de37a3 | `mumble check` | 7 | 134 | 35,786, with 5,484 reads of hosts, 50,630 of views and 59,689 subscription messages | No violation |
| d2de37a3 | `test/independent` | 1 | 42 | 7,101 acknowledged commits | No violation |
| 8bd54374, f2a8cd18 | `mumble check` | 7 | 137 | 35,070 | No violation |
| 8bd54374, f2a8cd18 | `test/independent` | 2 | 94 | 16,608 acknowledged commits | No violation |
| 570bfcc4 | `mumble check` | 6 | 120 | 29,777 | The P3 bug above, and three unconfirmed faults |

The runs at d2de37a3 had all 20 [kinds of faults](../../docs/benchmarks.md#faults) of `mumble bench`, and all 9 of `test/independent`. Their networks had hosts, directories, relays and
partitions of three members, mirrors, and views of one to three partitions.

| Promise | How it was checked at d2de37a3 | Result |
|---|---|---|
| P1: an acknowledged write is saved | Both checkers, with killed, paused, isolated and blocked leaders, old and empty disks, restores of a host and the directory, and interrupted moves | Held |
| P2: views show only what the account signed | Every lie of relays, hosts and the directory; a former host that kept signing; key rotations | Held |
| P3: a reported revision is exact | Each recorded response and subscription against the signed roots, also during four kinds of purges, and with slow or rebuilt partitions | Held |
| P4: a minimum revision is met or refused | A fifth of the reads in six workloads, and lost writes after a restore | Held |
| P4: 99% within 2 s when healthy | No run had a healthy window. | Not checked |
| P5: repair is complete | Withheld commits, a replay, every relay down, and a destroyed host; then every account's final listing | Held |
| P5: repair is minimal | The histories had no records of fetches. | Not checked |
| A host and the directory are linearizable | `test/independent` | Held |
| A replicated relay's subscriber misses and repeats nothing | `test/independent`, with a relay of three members and its mirror | Held |
| The archive keeps what was acknowledged | Nine faults of a single host under writes and changes of a password, among them empty and old disks, an interrupted restore, and a paused former process | Held. 16 commits were lost when no relay or view had them, as the manual states. The four minimum revisions that were tried got `NotYet`. |
| A restore stops the former group; `--at` revokes tokens and codes | A restore beside three members under writes, and then four more restores | Held, also at 36e8c198. None of 517 and 634 writes was lost. |
| Media: an image is complete, is never absent while its post exists, and is gone after a deletion or takedown | 2,642 requests for 343 images, of which 95 were removed, through 19 faults of a host's leader, partitions and the query node | Held |
| Blobs survive the loss of every disk | Those images, after a restore from the archive | Held |

### Failures that were not violations

| Failure | Explanation |
|---|---|
| `mumble bench` reported 7 to 36 wrong answers in each of five runs, two of them at d2de37a3. | A view had an old disk while a host was down. The tool's own check of a response does not accept the omission of an unconfirmed account there. A separate script searched those histories for omitted profiles, loaded posts and revisions of follows. All 6,160 responses with one had `Mumble-Incomplete: records`. |
| Three faults were not confirmed. | The workload blocked the disk of an idle directory, twice. That syncs nothing, so the faults lasted until the run's timeout, which ended a third. Later workloads omit that fault. |
| Five probes after a move never became visible. | The probe read as the account that had moved, with a token of its former key, and correctly got 401. Later workloads gave that account more followers, and no probe failed. |

## Other attempts, at 570bfcc4

These found nothing but the bugs above.

| Subject | Attempt |
|---|---|
| A key rotation on old disks | One member and three, with the relay down, and a simulated power loss during the rotation. The view never went below the lost commit. If the relay returned after 6 s, the commit was replayed; after 40 s, or after a complete rotation, it was listed and got `NotYet`. |
| Shutdown under load | 12 SIGTERMs of hosts, a relay and a view. All 5,720 acknowledged writes remained, and no connection was reset. |
| A relay's spares | Two replacements, one interrupted; then one or two empty disks. A subscriber that changed members missed and repeated nothing. |
| A slow partition | Delays of 50 to 800 ms each way, repeated stalls and a pause, with a cold cache. Every unmarked answer was right. At 800 ms the partition counts as down, and a query node that starts then refuses every read. |
| Images | 28 valid, truncated, extreme or foreign files, and 60 with random damage, gave 200 or 422. Deletions, each kind of takedown and an outage of the host gave the documented responses. |
| Taking down 10,001 accounts | With SIGKILL of the host and the view, and a reinstatement right after a takedown. Counts, lists and search were right each time. |

## Earlier reproductions

316 of 329 scripts passed: 297 ran at 570bfcc4, and 32 at f2a8cd18. Two more pass since d2de37a3, which makes 318.

| Scripts | Reason |
|---|---|
| 10 | As in [the previous check](independent-check-of-the-tuning.md#earlier-reproductions). Its eleventh, on the memory of a relay, passes. |
| 1 | It expects the uploaded PNG at an avatar's URL, which now gives the view's JPEG by design. |
| 2 | The rolling upgrade from bbd5010, above |

17 scripts ran twice. The first run of 16 lacked an environment variable. One exceeded a timeout of 90 s while the machine's load average was above 280, and passed on a quieter machine.

## Not checked

Peak rates, several machines, real power loss, full disks, groups of five, S3, video, images above 20 MiB, labelers, OAuth, the web client, and upgrades beyond those scripts.
A relay's spares and the rotation on old disks were not repeated after 570bfcc4. No run tried the [known issues](../../README.md#known-issues).
