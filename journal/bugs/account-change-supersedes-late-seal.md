# A change of an account superseded the seal of a relay that returned later

**Found by** an independent, model-run test of [deferred seals](recovery-supersedes-late-seal.md).

**Symptom.** A host was restored with `--recovery-timeout` while its relay was down. Any change of an account before that relay's return,
even of a preference, made a replaced password valid for good, and undid a takedown.

**Cause.** A seal holds the whole account, and both the relay and the host kept only the latest.

**Fix.** Until every relay is compared, such a seal is numbered just above its predecessor. A relay that has a lost seal therefore keeps that,
and every other relay keeps the new one. The seal lists the fields that were changed, and its real time. The comparison applies those fields to the
relay's seal, with each app password, takedown, preference, mute, bookmark and draft as one field. Only sessions that both have remain.

If the relay's seal has replaced the password, it also discards the password, email address and app passwords that were set meanwhile, since
anyone with the replaced password could have set them. A reset by the administrator, or through the valid email address, stays.

The list is a JSON member of the account's details, so no format changes. A leader of an earlier release ignores it.

**Rejected.** Refusing changes would block takedowns while the relay is away. Deferring their seals would lose them in another restore.

**Failed.** Two restores of one backup number such seals alike. If the same relay is late both times, it can discard the first restore's seal
before the host reads it. Numbering the later restore lower needs a range that is not known to be free.
[Version vectors](concurrent-seals.md) later fixed that.

**Cost.** Three more row reads for each seal, and one more seal for each such account. The backup's password still works until the relay
returns. After over 256 changes of one list, or if the merged preferences exceed their limit, the later list replaced the relay's,
until [two](mutes-replace-late-preferences.md) later [fixes](merged-preferences-exceed-limits.md).

**Mistake.** Someone with the replaced password sets the address, the administrator resets the password, and a reset through that address follows. The merge discards the address
but keeps the last password, because the list does not record which reset came last. The merge was later [replaced](merge-replays-credentials.md).
The control of that case's test found that an account without an address needed no administrator, which is [fixed](reset-without-an-address-survives-merge.md).

**Tests.** `TestAccountChangeDoesNotSupersedeTheSealOfALateRelay`, `TestLateSealIsMergedWithALaterPassword`,
`TestLateSealRevokesCredentialsThatAReplacedPasswordHasSet`, `TestLateSealIsMergedWithLaterItems`, `TestChangeWithoutARelaySurvivesAnotherRestore`.
