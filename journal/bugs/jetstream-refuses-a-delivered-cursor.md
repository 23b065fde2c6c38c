# Jetstream refused a cursor that it had delivered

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

**Fix.** Events have even times, and those before a gap are replayed 1 µs later. A cursor before a gap is accepted only if it is exactly such an odd time.
Renumbering stored changes would make a cursor skip events on a node of an earlier release, so a change says whether it has even times, from the indexer's format 5 on.
The first version missed the cursor's own event after a clock correction had shortened the gap, which `TestJetstreamGapEndsAtTheCorrectionOfAClockThatWasAhead` showed.
Even and odd times were later replaced by a stride of 5; see [jetstream-cursor-plus-one.md](jetstream-cursor-plus-one.md).

**Open.** One bit cannot say which of two gaps a replay began after, so [the partitions store that](jetstream-rebuild-during-a-replay.md). A cursor from a change of format 4 is still refused.

**Cost.** Format 5, and a second read of one second of changes for such a cursor. A cursor that a client takes from a microsecond clock gets no `OutdatedCursor` if it
happens to equal such an odd time.

**Tests.** `TestJetstreamResumesAReplayThatBeganAfterARebuild`, `TestChangesOfEarlierFormatsKeepTheirEventTimes`.
