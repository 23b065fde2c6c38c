# A new host's copies evicted the recovery data of other hosts

**Found by** an independent, model-run test of the fix in [empty-relay-protects-no-commit.md](empty-relay-protects-no-commit.md), which caused it.

**Symptom.** A running relay started to crawl an established host. The restore of another host then lost the repository of an account that had moved there.

**Cause.** The exports of a first listing went to the one recovery log, whose oldest entries expire at a quarter of `--retention-bytes`.

**Fix.** They have a log of their own, `recovery-backfill`, with the same bounds.

**Cost.** Up to another quarter of `--retention-bytes` on disk. The copies of first listings still evict each other.

**Test.** `TestBackfillExportsEvictNoOtherRecoveryData`.
