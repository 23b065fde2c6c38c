# A relay dropped commits that its own repair had overtaken

**Found by** one failure of `TestRestoreRecoversWritesWhoseKeyChangedBeforeTheRelayVerifiedThem` under load. Six copies of that test
on two processors then failed in 2 of 720 runs.

**Symptom.** The relay had read the host's whole stream, and a restore still lost an account's repository.

**Cause.** The relay adopted the account's head from the host before the stream delivered the commits below it. It then dropped
those as duplicates, although it had no copy. Only the export that it had queued covered them, and the host was lost first.

**Fix.** A frame of the account's own host that is not above the head goes to the recovery log too, if the relay has adopted a head of
that host at or above its revision.

The same six copies then passed 1,500 runs.

**Rejected.** Keeping every duplicate would copy the overlap of each restart. Asking the queue of gaps misses an adoption that is not stored yet,
and one during the first listing, which queues no export.

**Left.** A relay that restarts between the adoption and the frames relies on the export, which `pendingGaps` counts.

**Cost.** Some true duplicates reach the recovery log, within its buffer of 10 MiB.

**Test.** `TestRestoreRecoversWritesThatARelayReceivedAfterItAdoptedTheirHead`.
