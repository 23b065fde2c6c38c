# A handle lookup cancelled a later `#identity` event

**Found by** a model-run search for the cause of an [unexplained violation](../measurements/independent-check-of-the-fixes.md), and then shown on real processes.

**Symptom.** A simulated standard host withdrew a handle, and sent `#identity`, while it answered a lookup of that handle. The view still showed
the handle 72 s later, also in e71e2c6. The next lookup was due after 24 hours, or never for a `.test` handle.

**Cause.** A request for a check changes nothing while one is due. The result of the lookup in progress then removed that task.

**Fix.** The leader repeats such a request after the result, in the same command. If it fails before that, the task is still due.
Members apply commands as before. The handle was now invalid after 28 s.

**Not changed.** A verified handle outlasts eight failed lookups, which took 27 s in both releases, because a move makes it fail for a while. A new view
finds it invalid at once. That fits the violation, whose later comparisons agreed, but its logs are gone. The manual now [states these rules](../../docs/reads.md#handles).

**Cost.** One more lookup in that case.

**Test.** `TestIdentityEventDuringALookupCausesAnotherLookup`.
