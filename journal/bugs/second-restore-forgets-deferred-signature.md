# A second restore forgot that an inactive account must be signed again

**Found by** an independent, model-run test of restores. Release e71e2c6 fails the same case.

**Symptom.** An inactive account had commits that only a relay outside the host's list received. After two restores of one backup and the account's
activation, a view showed a post that the host lacked, for all of the 25 s observed.

**Cause.** A consumer's cursor tells the first restore of the loss, and the host marks the account to be signed at its activation. That mark is in no
seal, so the second restore loses it, and the cursor has moved on by then.

**Fix.** The mark is also in the account's details, which a seal holds. It names one revision, so it needs no removal.

**Cost.** One seal for each inactive account after such a loss.

**Test.** `TestSecondRestoreKeepsADeferredSignature`.
