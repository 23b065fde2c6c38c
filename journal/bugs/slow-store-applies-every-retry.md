# With a slow archive, a host applied every retry and acknowledged none

Found by an independent, model-run test of archived commits, which became the default after 2ed7ce04.

## Symptom

Each write to the store took 6 s. A client without request IDs repeated one post after each 503. In 40 s it got `OutcomeUnknown` seven times, and the post existed seven times.

## Cause

A successful upload ends an outage, however long it took. The next commit was then applied, and waited only 5 s for its own upload.

## Fix

An applied command waits three times as long as the last successful upload took, between 5 and 45 s. In the same case, the first attempt is in flight when the store
slows down, and the second is acknowledged.

Refusing commits until a write is fast again would need a probe object, and would stop a host that can still work.

A store that takes longer than the request timeout of 20 s, and applies the write anyway, can probably still fail one applied commit for each upload. That was not run.

## Cost

A request in flight at an outage that follows a slow upload gets its error later.

## Tests

`TestAppliedCommandWaitsForAStoreThatIsKnownToBeSlow`.
