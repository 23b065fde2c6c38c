# Jetstream refuses a cursor that it delivered: open

**Found by** an independent, model-run test of the gap report in [jetstream-after-a-clock-step-or-a-rebuild.md](jetstream-after-a-clock-step-or-a-rebuild.md), which caused it.

**Symptom.** After one partition's rebuild, `cursor=1` delivers the others' earlier events. A client that reconnects at one of them gets `OutdatedCursor`.

**Cause.** A cursor is only a time. That of such a replay equals that of a subscriber from before the rebuild, who must learn of the gap.

These options were considered, and not built:

| Option | Objection |
|---|---|
| Accept the time of a retained event, or undo the gap report | The earlier subscriber misses events without an error, which is worse. |
| Start an expired cursor at the end of the gap | Retained events of the intact partitions, including deletions, become unreadable. |
| Send an expired `time_us` during the replay | Events get a wrong time, and each reconnect repeats the replay. |
| A parameter that acknowledges the gap | It extends the protocol, and standard clients do not send it. |

**Mitigation.** The close reason now also names cursor 1, which skips no retained event.

**Test.** `TestKnownIssueJetstreamRefusesADeliveredCursorAfterARebuild`.
