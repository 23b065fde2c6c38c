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

## A partition that lost all its disks: the gap is reported

**Symptom.** A subscriber resumed after the rebuild, and missed the changes up to the end of the backfill without any error.

**Cause.** A backfill writes nothing to the feed, and a cursor from before it was treated as one that is too old.

**Fix.** A partition stores the time at which its backfill ended, unless no account existed, and its successors inherit that. A stream with an earlier
cursor that `--retention-age` would cover is closed before any event. The reason names the first cursor without a gap. It is in a close frame, because
a JavaScript client cannot read a refused handshake. `subscribeChanges` sends `#reset` in this case.

The refusal had first been rejected, because standard clients reconnect with the same cursor and because a new partition cannot tell it from an expired one.
The retention age answers the second objection and bounds the first. The events themselves cannot be supplied:

| Option | Why it is no fix |
|---|---|
| Repeat every record after the rebuild | The view does not know what was deleted, so a copy would still be wrong. |
| Announce each account as deleted first | Subscribers would erase their own data of those users. |
| Send an event of a new kind | No standard client acts on it. |
| Replay the relays' logs | They lack the partition's times and the order of its repairs, and may have expired. |

**Cost.** Availability: a client that ignores the reason receives nothing until its cursor is changed or expires, by default after 24 hours. A new view of an
existing network also refuses such a cursor, since it cannot know that it replaces no other. With several URLs, `@atcute/jetstream` subtracts 10 s from its cursor,
and so needs one that is that much later. One checkpoint key in format 4.

**Limit.** The gap is missed if the new leader's clock is behind the former one by more than the duration of the outage.

**Tests.** `TestJetstreamReportsTheGapBeforeARebuild`, `TestJetstreamGapEndsAtTheCorrectionOfAClockThatWasAhead`, `TestSuccessorKeepsTheFeedStartOfItsSource`.
