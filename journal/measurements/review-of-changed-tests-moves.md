# Review of the changed tests of moves, backups and the Go client

The changes since 2ed7ce04, checked by an independent model reviewer who wrote none of them. No test of these packages was deleted.

| Test | Change | Verdict |
|---|---|---|
| `TestAbortFailsAfterARecoveryHasChangedTheDirectory` | The new host refuses the first token, as 2ed7ce04 does. | As strict. A current host no longer lets a refused sign-up follow the change of the identity; an earlier one does, and every assertion is the same. |
| `TestCommitsOfAFormerHostAreNeverShown` | The former host's relays hide their copy of the directory's log. | As strict. Without that the host stops signing, and the test would assert nothing. The relays still receive its commits. |
| `TestActivationAdoptsTheCommitsThatARelayAcceptedBeforeTheMove` | It waits for the relay's subscription. | As strict. The wait adds posts of another account, and changes no assertion or timeout. |
| The reproduction of a resumed recovery that imported from the revoked host | Its set-up fails. | Its premise, that a host with a relay acknowledges writes after a move, was a bug. `TestResumedRecoveryKeepsItsBackup` is weaker, because its write precedes the revocation and nothing is deleted. `TestResumedRecoveryImportsNothingThatTheRevokedHostHasSignedSince` now has the same steps, with a host that has no relay, and requires exactly the backup's posts. |

## An outage of the directory alone

Separate processes on a shared, overloaded machine of 32 cores. Eight clients each wrote and read in a closed loop, with a pause of 10 ms. One run for each row.

| Directory | Other conditions | Writes in the outage | Failed | Slowest |
|---|---|---|---|---|
| Killed, 78 s | | 12,486 | 0 | 0.44 s |
| Paused, 78 s | | 11,633 | 0 | 1.02 s |
| Paused, 8 s | Groups of three hosts and three relays | 1,072 | 0 | 0.97 s |
| Paused, 8 s | The relay is 150 ms away | 462 | 0 | 1.12 s |
| Killed, 8 s | The relay's copy is behind the host | 1,993 | 0 | 0.09 s |
| Killed, 6 s | The host has just been upgraded, and the relay is 2ed7ce04 | 185 | 0 | 0.41 s |
| Paused, 6 s | The only relay is killed and restarts | 1,271 | 194 | 0.10 s |

The last row is the stated cost of [reading the relays](../decisions/former-host-reads-its-relays.md). In the row before it, the median write took 0.18 s instead of 0.02 s; the cause was not traced.
