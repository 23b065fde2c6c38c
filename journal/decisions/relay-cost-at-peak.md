# A relay's cost per commit below saturation

## Problem

In `peak-short.yaml` a relay cost 166-169 µs per commit, against 140-143 at 68e91c97. The suspects were the Raft layer and packed proofs.

## Method

Consecutive runs on the shared Xeon VM differed by 10%, which hid the whole effect: the first pair gave 171 and 170 µs. So the versions ran **side by side**, as further relays of one network with
40 hosts of uneven size, 5,000 accounts and 3,070 commits/s of 2.9 KB, on 12 processors. Each had `GOMAXPROCS=4`, as the launcher gives it at peak, and subscribers that ask for a view's stream and discard it.
The figures are the process's CPU time in three consecutive periods of 9 s, in µs per commit. Each row adds one change.

| Version | Four views | One view | No view | Commits per barrier; per fsync; per batch of signatures, with four views |
|---|---|---|---|---|
| 68e91c97 | 183, 188, 188 | 175, 176, 176 | 169, 172, 165 | 33; 11; 24 |
| Before | 213, 205, 215 | 197, 193, 196 | 177, 178, 183 | 8; 7; 8 |
| Barriers 10 ms apart, verification as often as before | 180, 184, 189 | 167, 166, 164 | | 33; 26; 7 |
| Each frame is packed and read once for all views | 180, 178, 184 | | 146, 150, 147 | 33; 26; 6 |
| Small batches only while a view takes blocks; the read deadline moves in steps | **176, 176, 180** | **161, 165, 166** | **128, 127, 125** | 33; 26; 7 |

With views, the last row shows only the deadline. Without any it also shows the batches, which grew from 5 signatures to 22. A relay whose views take their blocks from another relay works in that mode too.

## Cause

**It was the [pacing of barriers](barrier-pacing.md).** With spare processors a relay read the directory every 2.5 ms instead of every 10, and each read brings a batch, an fsync, an apply and a wake-up of every session.
That pacing was meant for freshness. But [provisional commits](provisional-commits.md) came after it, and since then a view waits only for the relay's verification. So the two intervals are now separate.
On an overloaded machine the interval was nearly 10 ms anyway, and the versions differed by 7% instead of 13%. That is why earlier comparisons showed less.

**Packing** cost 12 µs with two views, and 9 µs once it was done once: the sessions woke together, so each missed the shared table and packed the frame itself. They now hold a mutex for a whole batch.
**The Raft layer** cost nothing: applying a batch takes 4 µs per commit, against 10 for Pebble's memtable before.

## The price

A standard subscriber, and any event that is not forwarded early, waits for a barrier that starts up to 10 ms later, as at 68e91c97. I did not measure that subscriber.
With four real views at 4,100 commits/s, one run each, median freshness was 16.9 ms before, 16.9 with the first change, 14.8 with the second, and 21.6 with a relay of 68e91c97.

## What stands in the way

A commit costs twice what it does at saturation, because each frame wakes a thread with cold caches. Of 180 µs, verification takes 47, the socket's read 19, Go's scheduler 21, admission 17, four sessions 29 and the log 17.

| Option | Result |
|---|---|
| Fewer threads | `GOMAXPROCS` of 12, 2 and 1 gave 197, 162 and 139 µs. That is no default, because a purge or a catch-up needs the processors. Changing it at run time stops the world, and was not tried. |
| Read all sockets once per batch | Not built. Most of 40 hosts send less than a frame per batch, so most reads would be empty. |
| No packing for a view on the same machine | Not built. It would save 9 µs only in benchmarks, and the simulation would no longer cover packed proofs. |
