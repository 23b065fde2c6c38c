# A restarted relay's cursor hid its later events from a host

**Found by** an independent, model-run test of the fixes of hosts, as one timeout of `TestSingleHostOnItsFormerMachineCatchesUpFromALateRelay` under load.

**Symptom.** A host on its former machine never recovered a password and a commit that its relay had.

**Cause.** The host compared its last seq with the relay's cursor. That is stored up to a second after the events, and stays behind any unfinished one.
A relay that stopped in between came back with the events and with a cursor from before them.

**Fix.** A relay stores the last seq received from each host with every batch, and when it closes. It reports that as `initialSeq`, which the disk check includes.
`subscribedSeq` could not carry it, because a host takes the events up to that as stored.

**Cost.** One more key per active host in each batch, and one fsync at a stop. Skipped frames are flushed with each such batch, instead of every 100 ms.

**Second fix.** A seal is synced before its batch, and also at each `listSeals`. A relay that was killed in between had the seal without its seq. That fsync now
includes the seq, under a key of its own, because a batch that was built earlier can be committed later. With separate processes and a kill after `listSeals`,
a replaced password worked again in 3 of 3 runs before, and in 0 of 3 after. See also [FutureCursor](future-cursor-lowers-stored-seq.md).

**Third fix.** A relay of an earlier release, or one that has just been upgraded, knows only its cursor. A relay now omits `initialSeq` only in that case.
The disk check then reads its seals and heads, and a later one counts like a later cursor. That can take all of the check's 2 s, and is then repeated while the host serves.
With a killed relay of e71e2c6, a replaced password worked again in 3 of 3 runs before, and in 0 of 3 after. The first version crashed in those runs,
because the host loads its secrets only when a term starts.

**Limits.** A standard relay is judged by its cursor alone, since its heads would take a request for each account at each restart.
If that cursor is behind, the host is [as without the relay](witness-of-former-machine.md#what-remains).

**Tests.** `TestHostOnItsFormerMachineCatchesUpFromARelayWithAnEarlierCursor`, `TestHostOnItsFormerMachineCatchesUpFromARelayThatStoredOnlyASeal`,
`TestHostOnItsFormerMachineFindsASealAtARelayWithoutInitialSeq`, `TestHostOnItsFormerMachineFindsACommitAtARelayWithoutInitialSeq`,
`TestRelayStoresTheReceivedSeqWithEachCommit`.
With separate processes, a busy relay that was killed 25 ms after a password change hid it in 4 of 4 runs without `initialSeq` in the check, and in 0 of 4 with it.
