# A mirror refused a cursor that its relay had issued

**Found by** an independent, model-run check of a record of requests.

**Symptom.** After a relay started on an old disk, its mirror sent `FutureCursor` until the next event, where the relay sent `OutdatedCursor`.

**Cause.** The mirror knew only the end of the relay's log.

**Fix.** The handshake has the highest number that the relay may have issued. The mirror already makes one before it judges such a cursor.

**Cost.** One more header.

**Test.** `TestMirrorAcceptsACursorThatItsRelayMayHaveIssued`.
