# Slow hosts kept others from repairs and from the copy of their seals

**Found by** a model-run search for the cause of [slow-exports-freeze-view.md](slow-exports-freeze-view.md) elsewhere. Both were shown only in Go tests.

**Symptom.** While other hosts held the shared repair requests, a host was never repaired again after one failed request. While 32 hosts
hung in `listSeals`, a relay copied no other host's seals.

**Cause.** Only a host without a failure had a reserved request, and only a request could clear the failure. Each hanging host held one of
32 slots for 5 minutes.

**Fix.** A host whose audit works can always have one request. A copy of seals may take 10 s plus 50 ms per account, up to 5 minutes.

**Cost.** Every 32 hanging hosts without accounts still delay the others by 10 s. A large host's first copy can time out, and is repeated
once its accounts are counted.

**Tests.** `TestHostThatFailedOnceIsRepairedWhileOthersHoldEveryRequest`, `TestHangingHostsDoNotBlockTheSealBackfillOfAnother`.
