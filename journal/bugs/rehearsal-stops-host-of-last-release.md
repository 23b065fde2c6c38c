# A rehearsal stopped a running host of 2ed7ce04

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** The restored copy announced a higher incarnation in the directory. The real host exited, and refused every restart.

**Cause.** A state of that release names no store, which was taken for the original one, and that release does not answer the check for a copy.

**Fix.** A restored state that names no store may be a copy too, so it announces itself only once the public URL leads to it.

**Cost.** After a real restore of such a state, a former host that cannot reach its archive runs until the public URL is switched. A rehearsal beside a host of 2ed7ce04 keeps running instead of stopping.

**Tests.** `TestRehearsalOfAStateWithoutAStoreIdentityAnnouncesNothing`.
