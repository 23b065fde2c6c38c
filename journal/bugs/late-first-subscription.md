# A view waited for a commit from before its first subscription

**Symptom.** In 7 of 6,600 simulation seeds, a commit from the network's first two seconds reached a view 10 s late, without any fault. Each had a relay of three members.

**Cause.** The members were not the cause, but their first election took 0.8 s. In all seven seeds the view followed that relay through a proxy, which refused subscriptions meanwhile, so the view's retries
had backed off. It had already listed the hosts. A commit was then published before the next attempt, which had no cursor and started at the live end. The idle stream was given `DeliveryTimeout` for a commit that it could never send.

| Option | Result |
|---|---|
| Subscribe from cursor 0 | Not built. A new view would read the relay's whole retention beside its backfill. |
| Treat the subscription like a lost cursor | Not built. That waits 3 s, which exceeds the freshness target, and raises an alert. |
| After every subscription without a cursor, wait 300 ms for earlier commits | Failed `TestRepeatedCompleteListingWaitsForTheStreams`: a restarted view fetched a commit that its idle relay still held. |
| **The same, only if an earlier attempt was made** | Chosen. A stream that is delivering earlier commits is waited for as before. |

`TestCommitFromBeforeTheFirstSubscriptionIsNotAwaited` times out without the change. A commit that a relay publishes during the handshake of a view's very first attempt can still wait 10 s.
