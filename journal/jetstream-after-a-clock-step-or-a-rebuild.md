# Jetstream skipped events after a clock's correction or a rebuild

**Found by** model-run reviews; see the limits of [jetstream-clock-differences.md](jetstream-clock-differences.md) and [jetstream-gaps.md](jetstream-gaps.md).

## A clock that was over a minute ahead: fixed

**Symptom.** A subscriber resumed with a cursor from that period, and missed the 16 posts after the correction.

**Cause.** The feed's time steps back, and the binary search for a cursor assumed that it never does.

**Fix.** A partition stores the lowest and the highest time of its steps. A cursor in that range, or up to an hour above, starts at the lowest.

**Rejected.** Never stepping back: the merge would then hold all changes of that partition until the other clocks reach the wrong time.

**Cost.** Format 4. Such a subscriber can get the events since the step twice. In a view of several partitions it also waits, for that
partition's events, until the wrong time is reached or those changes are no longer retained, as a subscriber that stayed connected does.

**Test.** `TestJetstreamCursorFromAClockThatWasAheadSkipsNoEvent`.

## A partition that lost all its disks: open

The view no longer has those changes, and the protocol has no message for a gap. These were considered, and none was built:

| Option | Why it is no fix |
|---|---|
| Repeat every record after the rebuild | The view does not know what was deleted, so a copy would still be wrong. |
| Refuse the cursor | Standard clients reconnect with it for ever. A new partition also cannot tell it from a cursor that is merely too old. |
| Send an event of a new kind | No standard client acts on it. |
| Replay the relays' logs | They lack the partition's times and the order of its repairs, and may have expired. |

`subscribeChanges` sends `#reset` in this case. `TestKnownIssueJetstreamSkipsTheChangesBeforeARebuild` shows the gap.
