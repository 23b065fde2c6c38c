# A split or move renumbered Jetstream events

## Who found it

An independent, model-run test of clients.

## How it showed

After `partition move`, about 60 replayed events of a run had another `time_us`, so a cursor could name another event.

## Cause

A successor gave each copied change its own microsecond, to keep their order across a split. Jetstream counts only events, of
which a change can have none, and a change of another partition could fall between the new times.

## Fix

Copies keep their times. A split adds `Change.SplitOrder`, the source's first slot and offset, by which the merge orders equal times.

Counting only the changes that have events would still have reordered them against other partitions. Sorting all changes of one time
by slot would delay every live event until the next watermark. Neither was tried.

## Cost

A split adds up to 9 bytes to each copied change. Query nodes of earlier releases cannot decode those, so upgrade them before a split.

## Test

`TestJetstreamEventsKeepTheirTimesAfterMovesAndSplits` in `internal/view/changestream`.
