# Immediate refusals took a view's processors

**Found by** a closed-loop client that ignores `Retry-After`, while measuring [the refusal of a lasting excess](reads-behind-a-pool.md).

**Cause.** One client could have 4,000 waiting reads per processor, and further ones were refused on arrival. They came back at once, so refusing took the whole
processor. Hosts had the same fault in their limits on writes ([host-fairness.md](../decisions/host-fairness.md)).

**Fix.** That limit is gone, since [the limit of connections](connections-outside-budget.md) now bounds the waiting reads. Answers per second of `getFollows` on one processor, for 5 s each:

| Connections | Before any fix of overload | With only the refusal of a lasting excess | Now |
|---|---|---|---|
| 64 | 7,500 | 7,700 to 7,900 | 8,000 |
| 1,024 | 8,700 | 5,600 | 5,500 |
| 8,000, twice | 600; 1,600 | 2,300; 500 | 2,500; 2,200 |
| 14,000 | 300 | 8 | 2,300 |

**Cost.** None measured. The remaining loss is that of the refusals after 1 s, and was not profiled.

**Test.** `TestNoRequestIsRefusedOnArrival`.
