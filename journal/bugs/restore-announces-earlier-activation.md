# A restore announced an inactive account as active

**Found by** an independent, model-run check of a record of requests, three times.

**Symptom.** A restored host published `#account` with `active` and an old revision for a deactivated or taken-down account. A later event of
the same recovery corrected it.

**Cause.** A replayed commit proves an activation, which is published before that commit. Seals apply only after all commits.

**Fix.** A commit that precedes a seal of a deactivation or takedown activates nothing, and is stored without an event. Its request IDs are
still stored. An account that signed up after the backup had the same bug, and now starts with its seal's status.

**Mistake.** The first fix still published an empty first commit, which without an event counts as a placeholder that awaits an import. A model-run
test of the fix showed that commit after `active=false`. A row now marks it instead. The same test saw the `#sync` of a recovered export before its
account's status. It now follows the status, and is omitted if the account stays inactive.

**Cost.** A relay that lacked those commits gets them only at the next activation, by a repair. If a second restore of the same backup has only
that relay, the account is reported as lacking commits.

**Tests.** `TestRestoreDoesNotAnnounceAnInactiveAccountAsActive`, `TestRestoreDoesNotAnnounceAnInactiveSignUpAsActive`,
`TestRestorePublishesAnExportsHeadAfterItsStatusAndOnlyIfActive`.
