# A former leader kept a relayed move that had been undone

**Found by** an independent, model-run review of [the reads of the relays](../decisions/former-host-reads-its-relays.md). It was shown in a test, not with separate processes.

**Symptom.** A member learns of a move from a relay, and loses the leadership. Under another leader, the owner undoes the move without an import. Once the first member leads again, it refuses that account's writes with `AccountMigrated` until it restarts.

**Cause.** A member forgot what it had read only when it reconciled the account itself, or when it next read the relays, which it does not while the directory works.

**Fix.** Before it reports a departure, it compares the stored anchor with the one from which it has read.

**Cost.** One row read, only for an account with a relayed departure.

**Test.** `TestFormerLeaderForgetsARelayedMoveThatWasUndoneInAnotherTerm`.
