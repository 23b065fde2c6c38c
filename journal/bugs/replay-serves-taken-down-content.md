# Streams replayed what a view had taken down

**Found by** an independent, model-run test of queries.

**Symptom.** For `--retention-age` after a takedown, any subscription with an earlier cursor received the records.

**Cause.** Both streams sent retained changes as they were stored.

**Fix.** A stream asks the partition for the takedowns of each batch, unless its changes are younger than the previous request and that is under 1 s old.
A taken-down record becomes a deletion. A taken-down account is hidden in `subscribeChanges`; Jetstream numbers its writes, and omits them.
A reversal repeats the account's records, since a subscriber may lack them. `subscribeChanges` hides the account up to that reversal, so that no change applies to a deleted copy.

**Rejected.** A list of takedowns for each subscription has no bound, and misses those during a slow replay.

**Cost.** Format 6 of the indexer; until then nothing is withheld. A replay needs a point read for each record, and a live subscriber one request a second to each partition.
After an account's reversal, Jetstream subscribers receive `create` events for records that they may have.

**Tests.** `TestJetstreamReplayOmitsWhatIsTakenDown`, `TestResumedChangesOmitWhatIsTakenDown`.
