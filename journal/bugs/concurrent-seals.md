# A relay discarded a seal that the next one lacked

**Found by** independent, model-run tests of the fixes of restores.

**Symptom.** A host started twice without its relay, with a restore in between, and changed an account each time. A password that the first change had replaced worked again.

**Cause.** The relay kept one seal per account, but such seals have no total order. [Numbering them low](account-change-supersedes-late-seal.md),
and then [in two step sizes](backup-with-interim-seal.md), only moved the collision. The host also joined eight lists of changes into one, and then took a lost seal from between them for one that it had.

**Fix.** A seal has a version vector: the time of the last seal from a host that had read every relay, and the last change after each start without one.
The vector follows the ciphertext. A relay keeps and lists every seal that no other includes, and the host [merges](merge-replays-credentials.md) them.
The next ordinary seal includes all, so the relay deletes them.

**Cost.** One range read in the relay for each seal, and up to 2 MiB for an account: 6 seals of the largest size, or 128 small ones. Beyond that it drops the lowest.
Earlier builds of format 4 ignore a seal with a vector, and as leaders drop its list of changes, as the releases do. Their own lists are converted.

**Left.** A relay of an earlier release still keeps one seal, so the low numbers remain. No numbering suffices: two restores of one backup know nothing of each other, and
each needs its seal kept. A host's group of format 3 sends no vector. `TestKnownIssueEarlierRelayKeepsOnlyOneOfTwoConcurrentSeals` shows the effect.

[Deletions](deletion-supersedes-late-takedown.md) and [sign-ups](sign-up-supersedes-late-takedown.md) got their branches later.

**Tests.** `TestSecondRestoreWithoutARelayKeepsAChangeAfterTheFirst`, `TestRestoreKeepsAChangeAfterARebootWithoutARelay`, `TestRelayKeepsALostSealAfter128Changes`,
`TestLateSealIsMergedAfterManyStarts`, `TestRelayKeepsEachSealThatNoOtherSupersedes`.
