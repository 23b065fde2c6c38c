# Counts were newer than the reported revision

**Found by** an independent, model-run test of queries. Release e71e2c6 did not have this bug.

**Symptom.** Over half of the responses of a busy timeline had a `replyCount` with replies that their repository wrote after the reported `repoRev`.

**Cause.** A read that pins a repository omitted its later items, but used the cached counts.

**Fix.** Each assembly subtracts the entries of the changes between a pin and the cached revision from all counts. A post that is built from the
change log no longer counts changes that the cache has not applied.

**Cost.** None for a read without pins.

**Test.** `TestCountsOfATimelineAreThoseOfItsRevisions`.
