# A host panicked at its shutdown while the directory was unreachable

**Found by** the whole-system simulation, before a release.

**Symptom.** `panic: pebble: closed`, in a goroutine that renewed the lease on the directory's updates.

**Cause.** A renewal outlives the write that starts it. When it began to read the relays' copies, it also began to read its anchor from the store.

**Fix.** The host closes the directory's client before its store, and a closed client reads nothing.

**Cost.** None.

**Test.** `TestRenewalOfTheLeaseThatOutlivesTheHostDoesNotReadItsStore`.
