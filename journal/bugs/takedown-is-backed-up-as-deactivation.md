# A takedown at a standard host counted as a deactivation

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** After a move or a recovery, the account was deactivated, although its owner had never asked for that.

**Cause.** The reference PDS answers `checkAccountStatus` with `activated=false` for every inactive status. A move took that for the owner's choice, and so did
[a backup](backup-omits-a-deactivation.md).

**Fix.** With the status `takendown` or `suspended`, only a Mumble host's answer counts. Otherwise the last known choice stays. The browser recognizes a Mumble host by
`lacksCommits`, which a host of format 2 does not report.

**Cost.** Up to two more requests for an inactive account on a standard host.

**Open.** A deactivated account that a standard host takes down arrives active. Both queries have the same answers for the two histories, and refusing both
would leave every taken-down account hidden after its move.

**Tests.** `TestTakedownIsDistinguishedFromADeactivation`, `TestKnownIssueTakedownAtAStandardHostHidesADeactivation`, and in `test/browser`:
"a backup does not record the takedown of a standard host as a deactivation".
