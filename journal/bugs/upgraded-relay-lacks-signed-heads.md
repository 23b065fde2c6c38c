# An upgraded relay could not prove its earlier heads

**Found by** an independent, model-run test of upgrades.

**Symptom.** A host was restored after a commit had left its relay's retention. It served the older head and accepted writes on it, and views
then deleted the acknowledged post. The second release had refused those writes.

**Cause.** Only a signed commit fences an account. A relay stored one with each change, so a head from an earlier release had none.

**Fix.** A relay whose store is from an earlier release lists each Mumble host after copying its seals, and fetches the signed commits that it
lacks. It keeps one only if its hash is the verified head's, in a row that a concurrent change does not write.

**Rejected.** Reading them from the retained events misses heads that have already expired. A new seal for every account at the host's upgrade
sends an event for each to every consumer, and does not help a relay that is upgraded later.

**Cost.** One `listRepos` of each Mumble host a day for such a relay, and one row for each earlier head, which is never deleted.

**Left.** A host that was lost before the upgraded relay had reached it still had the symptom, until [a later fix](restore-forks-below-unsigned-revision.md).

**Test.** `TestUpgradedRelayProvesAHeadThatItStoredEarlier`.
