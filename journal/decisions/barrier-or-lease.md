# Identity barrier or directory lease

## Problem

The barrier costs one round trip to the directory in the relay and another in the view. Between sites that is most of a commit's delay.

## The lease

The directory puts an operation in `/export` at once, and delays its acknowledgement by a fixed time L, which it announces. A read that
started at t then contains every operation that is acknowledged before t + L. A mirror passes inputs with no request until t + 0.99 L, renews
every L/4, and falls back to the barrier when the lease has ended. The directory keeps no list of holders, so a mirror that is gone delays
no one further.

It is about 30 lines, in the commit "Try a directory lease in place of the identity barrier" (1218a2d), with its tests. One of them rotates
a key 20 times, 150 ms from the mirror, and checks the mirror after each acknowledgement, then again with the mirror cut off. It passes.

## Measurement

A host, a relay and a view in one process, and 100 posts per second for 4 s. Only the relay's and the view's requests to the directory are
delayed, so the streams' own propagation comes on top of both columns. L is 500 ms. Freshness runs from the scheduled send until the view
reports the revision. Three alternating runs on a shared machine with a load average of 25 to 60; ranges are over the runs.

| Round trip to the directory | Barrier, p50 | Barrier, p99 | Lease, p50 | Lease, p99 |
|---|---|---|---|---|
| 0 | 20-21 ms | 27-33 ms | 5 ms | 9-13 ms |
| 50 ms | 115-117 ms | 125-133 ms | 5 ms | 10-20 ms |
| 150 ms | 316-318 ms | 324-326 ms | 5 ms | 11-27 ms |

| | Barrier | Lease |
|---|---|---|
| Directory reads per mirror | 88-96/s | 7-8/s |
| Sign-up, and by the same delay any identity change | 3-5 ms | 504-507 ms |

## Choice: the barrier

The lease wins on speed by two round trips and about 15 ms. It does not hold the promise equally, which is reasoned and was not reproduced:

- It trusts the mirror's clock to keep running. The monotonic clock stops while a machine is suspended, and can while a virtual machine is
  paused or moved. Such a view wakes with a lease that looks valid and a socket full of commits, and applies one that a former host issued
  after its migration was acknowledged. Also consulting the wall clock covers a suspend, but not a guest whose clocks all stop. With the
  barrier a pause costs only time.
- It needs every member of the directory to have the same L, across restarts, and a member with a smaller one breaks the promise silently.
- Other reads of the directory show an operation up to L before it is acknowledged, and they would have to be delayed too.

No wrong answer ranks above freshness, and the barrier's 326 ms leaves room within the 2 s promise. The price is real: with the relay and the view
both 150 ms from the directory, freshness is those 326 ms plus the propagation of two streams, so it cannot be held under 400 ms. A relay in the
site of the directory's leader removes one of the two round trips.

## Three sites

On real machines with round trips of 70, 100 and 150 ms, freshness p99 is 456 ms. By counting, the worst path is a host, relay and view in the
site that is 150 ms from the directory: two barriers in sequence, 300 ms. Through the relay beside the directory it is the same, with two
crossings in place of the first barrier. A client in the farthest site adds half a round trip for its write and half for its read, which makes
450 ms. So no avoidable round trip is left at that percentile.

Only the relay's barrier could go without weakening what views promise, since they verify for themselves. The relay would then republish a
former key's commits for a round trip after a rotation, to consumers that may trust it. That was not built.
