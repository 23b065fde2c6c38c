# The documented upgrade order failed timelines

**Found by** an independent, model-run test of upgrades from e71e2c6.

**Symptom.** With the query nodes upgraded first, timelines, profiles and notifications gave 503 until one member of each partition had rebuilt its indexes.

**Cause.** The index of list members has changed, and every read that involves a list block needs it. The changelog and the page on replication gave that order,
and the page on views another one.

**Fix.** All three now give the order in which that test had no failed read: one member of each partition, the query nodes, the other members. No code changed.

**Cost.** A view with one member per partition still has that outage, which the changelog now names.

**Test.** None is new. The rolling upgrade in `test/upgrade` uses this order.
