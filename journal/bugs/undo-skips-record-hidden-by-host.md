# An undo left a record that the host had taken down

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** `follow --undo` printed "Not following", and the follow stayed.

**Cause.** `listRecords` and `getRecord` do not return such a record, and both clients ignored the `takendown` list and the error.

**Fix.** The Go and web clients read its subject from its proof, `com.atproto.sync.getRecord`.

**Tests.** `TestUndoDeletesARecordThatTheHostHasTakenDown`, and "an undo removes a duplicate that the host has taken down" in the browser.
