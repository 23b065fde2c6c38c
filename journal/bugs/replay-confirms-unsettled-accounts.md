# A relay's replay confirmed a recent copy of a view's disk too early

**Found by** an independent, model-run test of the core.

**Symptom.** A view booted on a copy of its disk that had the archived position, while a host was down. It showed a deleted post of a `did:web`, and a deleted, a taken-down and a
deactivated account, although its relay had replayed those events. It also showed a deleted post if the replay stalled, or if a second relay that lacked the delete answered first.

**Cause.** The replay confirmed whole hosts, although some events only make the view ask the host. Its end was taken from the rule for readiness, which gives up on a silent relay, and is content with any one.

**Fix.** The replay ends when each relay that can continue at its cursor has reached the end that it has named. A standard relay names none, so its replay ends with a current commit, or after 10 s of silence.
An account that has a repair or a gap at that moment stays unconfirmed until its host has answered. On such a disk a replayed change of status, and an event whose `did:web` document is unavailable, require a repair.

**Cost.** After a power loss, the accounts of a host that has failed together with the view give 503 while any of its relays is down, instead of only while all are. A lying relay can prolong that.
A host that was already down is confirmed by its digest, as before.

**Tests.** `TestReplayConfirmsNoAccountWhoseEventsNeedTheHost`, `TestOnlyTheEndOfEveryReplayConfirmsAHost`, `TestSilentStandardRelayEndsItsReplay`.
