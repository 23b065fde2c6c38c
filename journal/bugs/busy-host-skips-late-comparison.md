# A busy host never compared itself with a late relay

**Found by** an independent, model-run test of the fixes of hosts.

**Symptom.** After a return to its former machine or a second upgrade, a host with a write every 2 s recovered nothing. An idle one did,
but lost writes at its next return to the other machine.

**Cause.** A recovery that began while the host served did not raise the seq. The comparison took the host's new events for those of its former
process and waited for their end, and the seq stayed below the other disk's.

**Fix.** That recovery raises the seq to the time in microseconds, as the one at a start does.

**Cost.** One gap in the stream's seqs.

**Test.** `TestBusyHostOnItsFormerMachineCatchesUp`.
