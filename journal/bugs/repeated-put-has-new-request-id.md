# The Go client repeated a put or delete under a new request ID

**Found by** looking in the Go client for the mistake in [the browser's profile write](web-delayed-settings-undo-later-ones.md).

**Symptom.** A caller repeated `PutRecord` or `DeleteRecord` after `ErrOutcomeUnknown`, and then changed the record. The delayed first
request undid that change.

**Cause.** Only the retries within one call shared a request ID.

**Fix.** The ID is kept in `Session.UnconfirmedWrites`, like the key of a new record. If the host has executed it already, the call is sent
again under a new ID, since the record may have changed and the caller expects its own value.

**Cost.** `Options.UpdateUnconfirmedWrites` is called twice more for each put or delete.

**Test.** `TestRepeatedPutOrDeleteKeepsTheOrderOfCalls`.
