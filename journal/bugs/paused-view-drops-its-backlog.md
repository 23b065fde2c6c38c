# A view that was paused during a catch-up fetched undamaged repositories

**Found by** a model-run reading of the code, and then shown on real processes.

**Symptom.** A view was stopped for 100 s during a `getFrames` request. It then fetched 1,972 of 2,000 repositories from their host.

**Cause.** The pause counted as the relay's delay. After 90 s of that, a view gives up the relay's announced commits.

**Fix.** A request's duration is counted in intervals of 500 ms, of which a pause is only one.

**Cost.** None is known.

**Test.** `TestPauseOfTheViewDoesNotCountAsADelayOfItsRelay`.
